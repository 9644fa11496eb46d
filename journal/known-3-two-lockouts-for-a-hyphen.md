# known-3: two lockouts for a hyphen

**How it showed.** `A01-02` and `A0102` were both granted.

**Cause.** Leading zeros were dropped before punctuation, which gives `A12` and `A102`. The other order would part `A01-02` from `A1-2`.

**Fix.** A name has both forms, and two are one if either agrees, for lockouts, crews and the register alike. `A12` and `A102` stay apart. Where a register lists both, `A01-02` could be either, and is unknown.

**Tests.** `two_names_that_differ_only_by_a_hyphen_get_one_lockout`, `either_reading_of_such_a_name_finds_its_lockout_its_crew_and_its_row`.

**Cost.** A register can't list both `A1-02` and `A102`. A name that is not spelt as in the register is found by a scan of it.

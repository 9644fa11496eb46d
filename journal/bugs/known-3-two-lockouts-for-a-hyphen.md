# known-3: two lockouts for a hyphen

**How it showed.** `A01-02` and `A0102` were both granted. The review of d77cf73 found it.

**Cause.** Leading zeros were dropped before punctuation, which gives `A12` and `A102`. The other order would part `A01-02` from `A1-2`.

**Fix.** A name has both forms, and two are one if either agrees, for lockouts, crews and the register alike. `A12` and `A102` stay apart. Where a register lists both, `A01-02` could be either, and is unknown.

**Tests.** `two_names_that_differ_only_by_a_hyphen_get_one_lockout`, `either_reading_of_such_a_name_finds_its_lockout_its_crew_and_its_row`.

**Cost.** A register can't list both `A1-02` and `A102`. A name that is not spelt as in the register is found by a scan of it.

## `A1-2` and `A0102`

The fixer of locks-23 saw that these were still two turbines, though each is `A01-02`. No one form can join them and keep `A12` from `A102`, but being one name need not carry over from pair to pair.
Names are now filed by what is left without zeros and punctuation, and compared gap by gap. Where one parts two groups of digits and the other runs them together, the second may have any zeros between.
`A1-1` and `A10-1` stay apart. A retraction is remembered by its spelling, and is lifted only by a word on a name with the very same readings.

**Tests.** `a_name_whose_groups_are_padded_and_run_together_gets_no_second_lockout_or_crew`, `groups_that_are_run_together_may_have_been_padded`,
`a_retraction_holds_for_the_next_lockout_under_every_spelling`.

**Cost.** A new form of the ledger. `A1-2` and `A102` can't both be locked out or listed, and each is taken for the other. With no register, a retraction of `A01-02` keeps `A12` in need of a word
until one is given under the first spelling.

# ledger-3: a refused release was replayed as granted

**How it showed.** By reading. A release that was forwarded for a retired key is refused. A survivor of a refounding whose archive went further than its log replayed that entry as granted, and so took the turbine for free.

**Cause.** An entry does not say that it was forwarded.

**Fix.** Its verdict does, and a replay keeps that.

**Test.** `a_release_that_was_refused_for_its_key_frees_nothing_when_its_entry_is_replayed`.

**Cost.** None.

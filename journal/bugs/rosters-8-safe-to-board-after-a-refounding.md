# rosters-8: a refounding could undo a retraction

**How it showed.** By reading, and then in the ledger's test. A platform says "not isolated" after the last certified checkpoint, and is lost. The refounded fleet calls the turbine safe to board.

**Cause.** The new fleet inherited the platform's last certified word as if it were its last.

**Fix.** A refounding counts as a retraction on every live lockout that needs a word or has had one, or whose turbine has a platform in the register: that may say
"not isolated" of a turbine that needs no word, which the first fix missed. In a trial fleet, with no register, a first word that is left out is only listed. `adopt` also lists lockouts that differ only in their word.

**Test.** `a_turbine_that_was_isolated_is_not_safe_to_board_until_its_platform_says_so_again`, `a_turbine_whose_platform_had_said_nothing_waits_for_its_word_after_a_refounding`.

**Cost.** After a refounding each such platform must speak again, naming the lockout's `retraction`. If it is lost, the turbine must be released before the register can give it another.

# edges-14: "no lockout", of a locked turbine

**How it showed.** (a) `lockouts T042 --stale` at a node that was not current printed "T042 has no final, live lockout", with no warning.
(b) With `A1-02` locked out, the console said "No lockout under the name A1-2". The review of d77cf73 found it.

**Cause.** (a) A 404 has no `current`. (b) The ledger drops leading zeros before punctuation too, and the page did so only after.

**Fix.** (a) A node that is not current answers `not_current` in place of that 404, and of `unknown_turbine`. A command that finds
no grant under a name in the quick view asks again with a plain read before it says so. (b) The page takes two names as alike if either
way of dropping zeros makes them so.

**Tests.** `a_node_that_was_just_cut_off_calls_no_turbine_free_or_safe_to_board`, and the cases `stale_question_about_one_turbine` and
`console_and_another_spelling`.

**Cost.** A command that is given a name with no grant takes one finality to say so.

# outside-24: faults of the outside check itself (open)

**How it showed.** A tester played the check on 98e62e6, at 13 nodes, with seed 976608089 and, with a register, 533829873. Besides outside-20 and outside-23, it reported breaches that were none.

**Cause.** `rules_hold` does not know the code `repeated`. `the_latest_word_stands` does not count a removal as a retraction. And the threads that give words died of a `KeyError` in `usurp`, two thirds
into the run, which the verdict does not report. That tester also found three new excuses too wide: `may_lack_its_key` and `is_twin` last for the rest of a run, and nothing checks that a
turbine is unsafe after `not_a_member`. One repeat that got another id across a lost disk, and had no effect, was not traced.

**Fix.** None has been tried.

**Test.** None but those two runs.

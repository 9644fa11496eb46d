# verdicts-2: a turbine was both safe to board and in alarm

**How it showed.** A tester of the ledger's fixes found it, on real processes. After a refounding, a crewed turbine that has no platform and never had a word raised `not_isolated`, and nobody could end that.

**Cause.** Since edges-19 a refounding counts as a retraction on every lockout. The alarm took any retraction for a word that was taken back, even where none is needed.

**Fix.** With no word, the alarm asks whether one is needed, as the permit does.

**Test.** The case `a_turbine_with_no_platform_is_not_both_safe_and_in_alarm`.

**Cost.** None.

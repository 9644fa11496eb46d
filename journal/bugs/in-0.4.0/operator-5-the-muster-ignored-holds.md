# operator-5, console-control-9: the muster ignored holds, and a dispatch undid no sighting

**How it showed.** People were shown ashore or accounted for while a turbine was held for them, or after their crew had been sent out. A newcomer whose lock held a turbine had no row. An independent tester of the operator's tools, and another of the console found it.

**Cause.** The muster read only dispatches and locks, dated a hold by its lockout, and let only a lock undo a sighting.

**Fix.** A hold counts as its lock or dispatch, at the position where it was restored. A dispatch undoes a sighting, even if it is cleared or the person changes crew. The owner of any lock has a row, and can be sighted. See [the design](../../design/the-muster-by-what-was-seen.md).

**Test.** `lock_that_a_refounding_brings_back_as_a_hold_undoes_an_earlier_sighting`, `crew_that_a_refounding_brings_back_is_shown_on_its_turbine_and_is_unaccounted_for`, `dispatch_after_a_sighting_leaves_its_crew_unaccounted_for_even_once_cleared_or_moved_to_another_crew`.

**Cost.** The order does not say which crew a person left. So a change of their row undoes their sighting if any crew was dispatched since.

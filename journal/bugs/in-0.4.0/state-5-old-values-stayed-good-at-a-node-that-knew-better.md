# state-5, state-10, state-11: old values stayed good at a node that had been told better

**How it showed.** A relay's hint was ignored for 20 s. A vessel forgot that it was behind when its link dropped. At a vessel with interests, a raised alarm read `false` and `good` for over a minute after its author restarted. An independent tester of observed state found it.

**Cause.** Hints were dropped after any recent proof, a debt lasted only as long as its claim, and no claim counted against an author on a period.

**Fix.** A hint, a claim whose claimant has gone, and a claim of a new stream are all debts, which only the updates or the author's head end. See [the design](../../design/one-function-for-every-read.md).

**Test.** `a_value_that_is_known_to_be_old_stays_delayed_when_the_link_drops`, `old_value_is_delayed_behind_a_relay_that_says_it_is_behind`, `old_alarm_is_delayed_at_a_vessel_with_interests_after_its_author_restarts`.

**Cost.** A false claim about an author that then goes dark keeps its values `delayed` until it returns. After its author's restart, an alarm is marked within 5 s, but still waits for the rest of the period's changes.

# plant-8: a retraction of a turbine that was added in a cut was dropped

**How it showed.** A platform was cut off, and a turbine was added for it, locked out and given a crew. Its node refused NOT isolated, and the bridge dropped that. A tester of the bridges' fixes found it.

**Cause.** A node that had once been live judged a retraction by its register, however old. The bridge took the first refusal for final.

**Fix.** A node that is not current sends such a retraction unsaved, and answers 503 `sent_unsaved`. A node takes up to 25 s to notice a cut, so the bridge asks for 40 s before it takes a refusal for final.

**Tests.** The case `stranger_in_a_cut_and_the_bridge_ends`, and `a_platform_that_is_cut_off_sends_a_retraction_of_a_turbine_that_it_has_not_heard_of`.

**Cost.** A `false` on a mistyped topic is asked twenty times, and is counted as malformed 40 s late.

Until it had noticed the cut the node still refused, which is [scada-6](scada-6-a-retraction-early-in-a-cut.md).

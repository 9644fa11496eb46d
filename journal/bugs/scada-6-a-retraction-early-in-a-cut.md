# scada-6: a retraction early in a cut was still refused

**How it showed.** A tester of the fix of [plant-8](plant-8-a-retraction-of-a-turbine-added-in-a-cut.md) played its first script again, on real processes. The bridge ended in the first seconds of
the cut, and the turbine stayed safe to board. That tester also found that the case had gained a wait which hid this, and that `disk_hangs` had had its limit raised. Both are as they were.

**Cause.** A node that has yet to notice a cut believes its register.

**Fix.** Before the API refuses a retraction, the node tries to prove that it is current, as for a read of lockouts, and judges it again. If it is not live by then, it sends the retraction unsaved.
Only a node that knows of its own removal still refuses, as `retraction_of_a_removed_platform` asks.

**Test.** The case `stranger_early_in_a_cut_and_the_bridge_ends`.

**Cost.** The refusal of a retraction takes one finality.

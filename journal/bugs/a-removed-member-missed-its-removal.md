# A removed member missed its own removal

**How it showed.** The case `retraction_of_a_removed_platform` failed in 11 runs of 18 under the rule of lists. The platform was only `isolated`, and saved a retraction that nobody would hear.

**Cause.** A node hung up on a removed member in the tick in which it ordered the removal, before it had passed on the beats that gave the verdict. Nothing tells such a member afterwards.

**Fix.** When a roster removes someone, the mesh takes it once it is certified, which is when that member was always promised to hear no more. Any other roster is still taken at once,
so that neighbours have said that they know it by the time that it is certified, and an expelled member or a replaced key gains no time.

**Test.** `a_member_that_is_running_learns_of_its_own_removal`.

**What is left.** A member that is dark, or over a round behind, still does not learn why it is alone.

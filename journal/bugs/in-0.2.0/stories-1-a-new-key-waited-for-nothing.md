# stories-1: a new key waited for branches that could not exist

**Found by** drawn story 948 of `crates/observed`, after dcb9cada.

**How it showed.** A member restored its `data/`, took a new key, and was then given a write that the lost disk had made under the former key. It showed the right value in doubt.

**Cause.** We had guessed the cure of K4. It was that of [K5](K5-a-retired-key-replaced-what-it-had-saved.md), in the same commit. A former key's branch is left apart until the node has caught up,
in case a lost disk of the present key has signed `#inherited`. But this key had never had another disk.

**Fix.** The folder's list of starts shows when the key was brought in here and no start since has opened a disk. Then nothing is waited for.

**Tests.** `a_key_that_has_never_lost_a_disk_or_caught_up_takes_what_its_former_lost_with_no_doubt`. Story 948 is back in `so_it_is_in_as_many_other_stories`.

**Cost.** None. A key that has lost a disk still shows such a value in doubt until its node has caught up, since it can't know what that disk signed.
`so_does_one_that_has_lost_a_disk` is expected to fail. Five of the first 8,000 stories had a needless doubt, or one that tidying ended. We take them for this, but did not trace them.

# votes-22: a story of a fork that had none

**How it showed.** Found by two fixers, whose changes moved only the timing. Three tests of `late_forks.rs` failed in turn, with the forker not expelled.

**Cause.** The tests, and not the node. Each signs a second event for the forker, and took it that the forker's own node had signed a first. But an honest node now and then skips a round: in the run that was traced,
the one failing story of twelve was the one in which it had skipped that round. There was one event, and no fork.

**Fix.** If its node skipped the round, the story signs a first event too, and shows that to everyone. Seeds, timing and assertions are as they were.

**Tests.** `a_hidden_fork_halts_no_fleet_wherever_the_next_checkpoint_falls`, and the three others that use `Story::fork`.

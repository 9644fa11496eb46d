# votes-11: forks that go unproven

**How it showed.** Found by the review of d77cf73. A second branch that came 150 rounds late convicted nobody. Nor did two events of a round far ahead, or two attestations for a height that is no checkpoint, though they came together.
A node also served no proof until it was ordered, which in a cut or a stall is never.

**Cause.** A node kept the signatures of 128 rounds, and dropped what was out of reach before it looked for a pair.

**Fix.** At each certified checkpoint the archive is given every sum of events or attestations that is new. It keeps them in an eighth of the disk's free space, up to 1 GiB, and drops the oldest first.
A sum for a height that the node has no place for is a *stray*. One from the past is held against the archive. Each neighbour's last 32 are also held in memory, against each other and against what comes
later in the usual way, so a branch that comes early convicts too. Nothing is checked until two seem to conflict, and then both are, even the one from the node's own disk. A stray never enters a round or a tally.
Each neighbour has an allowance of this work, and one that sends a false half is ignored for a minute.

`/v1/equivocations` now lists what the node holds or has proposed as well, with `expelled: false`.

**Tests.** `a_second_branch_convicts_though_it_comes_150_rounds_late`, `two_events_that_come_together_convict_though_their_round_is_far_ahead`,
`two_attestations_that_come_together_convict_though_their_height_is_no_checkpoint`, `a_second_half_of_either_kind_convicts_after_300_rounds_and_a_start_of_every_node`,
`a_second_branch_convicts_though_it_comes_100_rounds_early`, `false_halves_out_of_reach_convict_nobody_and_hide_no_true_one`,
`the_latest_rounds_are_kept_across_starts_in_a_share_of_the_free_space`, `an_empty_value_gives_its_room_to_others` and `a_proof_is_served_while_no_quorum_can_order_it`.

**Cost.** Disk: estimated at over 100 MB a day at 480, and not measured there. The file does not shrink when the disk fills, but the order reuses what is dropped. Up to 96 kB of memory for each neighbour.
The store has two new kinds of key, and an empty value now deletes its key.

**Halves at two nodes.** A node that is current knows that no honest member has signed a round over 1,000 ahead. It checks such an event and passes it on to every neighbour, up to 14 for each member in ten minutes:
`two_events_of_a_round_far_ahead_meet_though_each_was_shown_to_one_node`. That costs up to 24 short messages a second from each node while a liar signs them.

**Limits.** A forker that first uses up its 14 on decoys still keeps its halves apart: `so_do_they_after_twenty_decoys` is expected to fail. Any larger number has the same end, since it can sign more than the fleet can pass on. Other strays are not passed on,
since a node can't tell them from the honest ones that a latecomer sends. Neither half was ever counted, anywhere. Liars can shorten the archive's memory by padding their sums, to some 4,000 rounds. If damage takes the count of what is kept, that much stays beyond the bound.

## What no design can close

- **A half that reaches no honest node.** They all see just what an honest member would have shown them, so a rule that convicted this liar would convict that member.
- **Any delay, on finite disks.** A proof needs the first signature. A liar can sign without end, so some signature must go, and it can wait for that one. Only the length of the wait is a choice.
- **A retired key.** An old fork and a thief's new one are [the same bytes](a35-a-retired-key-convicts-both-or-neither.md).
- **Loss of the vote with no quorum in reach.** If a minority could take a vote away, each side of a cut could expel its own forkers, count a different quorum, and order different things. Until then the proof is served.

Nor can [two places on a stream](a34-a-stream-fork-with-no-batches-between.md) convict without the batches between them.

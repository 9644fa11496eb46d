# review-4: a flaw that the model could not find

A proof of freshness may pass a recount that a quorum of row 2 is against (`Order::is_put_off`). With that rule bent, the model found no stale read: a marker had to fall between one node's verdict
and the next round's quorum, at a node that was looked at just then. The rule stays, since [nodes in slow rounds need it](../design/the-node-on-lists.md) to be live.

**Fix.** The model now keeps, for each place in the order, the highest round whose quorum any node took that winner to need, and the frontier of each node that took it. No marker is needed.

| Planted | Found in history |
|---|---|
| Any open recount counts as put off | 72 |
| One vote short of a quorum against it is enough | 72 |
| It is put off by three rounds, and not two | 0 |

The true rule passes every search of the tests.

## A second reading of `a_fork_with_false_hints_halts_nothing_though_nothing_tells_whom_to_ask`

Its last change (e02ebb67) left the fault, the seed and the limit of 20 s as they were. The old assertion passed if any one member was missing from a round, even an honest one while the liar signed on.
The new one wants the liar missing from two rounds, and each honest member in one of them. **It is as strict**, and stricter about the liar having struck. The change before it had made the fault milder,
and the first fault is back as `whole_rounds_alone_end_the_halt_of_a_fork_with_false_hints`.

**It was replaced again**, after a change of traffic made it fail. Its longest round was 2.8 s, for a limit of 20, but one honest member was missing from the two rounds that it looked at. A trace showed that member signing in the second before and soon after.
Any member misses two rounds running now and then, so two rounds were too few to judge by. The check now begins with the same two rounds and goes on for ten seconds. The liar must be in none of them, and each honest member in two thirds, where half was enough.
The fault, the seed and the limit are as they were.

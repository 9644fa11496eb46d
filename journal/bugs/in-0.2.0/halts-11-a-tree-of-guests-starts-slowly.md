# halts-11: a large tree of guests takes over two minutes to start (open)

Found by `swarm --unhealed`, seed 510000002275. It was not shown on real processes.

**How it showed.** 38 metered members in a tree started from cold. The last was live after 114 s, and a lockout was still pending at 120.

**Cause**, by reading. Each word of the roll call waits 1.5 s at every hop for a push that can't come. Rounds then take seconds, as in [halts-4](halts-4-pleas-queued-in-large-sparse-fleets.md).

**What we tried.** In 43978bdc and bf086536 a node that had started and had no routes to a quorum offered at once. Every large fleet starts so, and it was [undone](cures-of-stalls-that-were-undone.md) with the rest.

**Test.** `a_large_tree_of_guests_is_live_within_two_minutes_of_a_cold_start`, which is expected to fail.

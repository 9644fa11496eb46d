# returns-24: a follower's return took 127 s

**How it showed.** In the simulator, with the first form of the fix of [returns-22](returns-22-a-proposal-that-never-left.md), in which every node repeated its overdue proposals. `control_a_follower_is_back_within_two_minutes_under_one_roster`
took 127 s, where it had taken 72, and its twin took 122.

**Cause.** The repeats only moved the cut to a moment at which the follower was fetching 17 entries. With nobody to ask, it gave them up after 20 s, and turned to that ledger's pieces. Those were 24, and few neighbours still had them.
So it spent the first 64 s of its return on a checkpoint that was 17 entries ahead.

**Fix.** That patience does not run while the node has no neighbour. And entries that had no holder are asked for once they have one, before they count as failed. The same run then takes 82 s, and fetches no piece.

**Test.** `nor_does_one_that_is_cut_off_while_they_come`.

**Cost.** None that was seen. **Limits.** A node that is cut off with others still gives up after 20 s. Voters still do not repeat their proposals.

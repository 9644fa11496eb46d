# yard-8: readings from before a key that is left out

**Found by** an independent tester of the operator's tools.

**The promise.** A write survives its author once another honest node holds it. A refounding drops only what was signed with a key that it leaves out.

**How it showed.** p2 saved an alarm and an add under the key that the new fleet has, and p3 showed both. p2 then took a new key, was given no further write, and was lost. Once p3 had adopted late, no node showed either. p3 logs a warning.

**Cause.** `drop_left_out` in `observed/src/replica/left_out.rs` discards a whole branch if any of its streams is under a key that the roster lacks. By then the new key's branch has taken in the old one's.

**Fix.** A node keeps a former key's last snapshot for 30 days after a later key's has taken it in. If that key is left out, the earlier snapshot stands again, and the node vouches for it.

**Test.** The case `kept_through_refounding.readings_from_before_a_key_that_is_left_out`, and `what_a_lost_member_saved_before_it_stands_again_and_reaches_the_fleet`.

**Cost.** One more snapshot for each change of key, in memory and in each segment's opening, and one more kind of record.

**What is left.** What 0.2.0 took in left no such snapshot. Nor do writes that reached this node only under the later key's signature.

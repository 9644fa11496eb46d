# returns-18: many backlogs in a fleet of narrow uplinks take over two minutes (open)

**How it showed.** Seed 7400001497 with liars, at f6f3823, settled about 155 s after the heal. No liar had a part in it.

**Cause.** Its faults leave all ten founders with a vessel's uplink of 512 kbit/s, and six of them with some 1,900 proposals between them. Changes of roster that had queued up take the first 50 s.
Then every author sends each proposal whole to every other member, and the relays send it again. Their uplinks are full of that, so they are *congested* in over nine rounds of ten, and carry none of their own.
Nor can anyone fetch it from them to [carry it](returns-11-a-full-backlog-on-double-hops.md): that class got under 10 kbit/s.

**What was tried.** Other members carrying a part did not help, for that reason. With a congested relay of a small fleet leaving heavy bodies out of its sums as well, 1,730 were ordered in time where about 1,400 had been. That still misses, and was not kept.
At 512 kbit/s, one copy of a full backlog to six others takes a minute by arithmetic, so it would have to travel once, and not as a note, in an event and in a relay's sum.

**Test.** `full_backlogs_at_most_members_of_a_fleet_of_narrow_uplinks_are_final_within_two_minutes`, which is expected to fail.

# returns-24: a follower's return took 127 s (open)

**How it showed.** In the simulator, with the first form of the fix of [returns-22](returns-22-a-proposal-that-never-left.md), in which every node repeated its overdue proposals. `control_a_follower_is_back_within_two_minutes_under_one_roster`
took 127 s, where it had taken 72, and its twin took 122.

**Cause.** It has not been traced. The run took 65 s with no repeats, 72 s if only followers repeated, and 77 s if only voters did. So the repeats may only have led it by chance into a slow way of catching up that is still there.

**What was done.** That fix was cut back to followers, in which its bug had shown. The tests are unchanged. Twelve other seeds then took 61 to 95 s. That is no fix of the cause.

**Test.** None shows it now. The two above do at 342ab723.

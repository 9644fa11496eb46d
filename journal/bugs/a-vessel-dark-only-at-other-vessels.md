# A vessel was dark only at other vessels

**How it showed.** On real processes, after a platform was killed and after eight returned, vessels raised `vessel_dark` for each other for 10 s or more.
The platforms that were asked showed none. It could not be had on demand.

**Trace.** A story of 30 simulated nodes, four of them vessels with crews out, kills and restarts 1, 8 and 11 platforms. Eleven stall the fleet, here for 20 s.
It records the longest time for which one vessel does not hear another, over four seeds.

| | 1 dies | returns | 8 die | return | 11 die | return |
|---|---|---|---|---|---|---|
| Before | 1.0 s | 5.4 s | 0 | 8.4 s | 16.4 s | 16.4 s |
| After | 1.0 s | 0.8 s | 0 | 0.8 s | 2.4 s | 0.4 s |

The first guess was that routes flap while relays come and go. That was wrong: in all 3,095 samples in which the old rule missed a vessel, it had a route.

**Cause.** A vessel that votes gave no sign of life, and was heard by the rounds that it signed or by a link. No two vessels are linked, while in a small fleet
every platform is linked to each. So when a round took over 5 s, or a vessel sat some out, only other vessels lost it. The alarm then looked once in 5 s,
so two looks that fell in such gaps were enough.

**Fix.** A vessel with people out signs whenever it does not see itself in the latest rounds, a stall included. Presence is noted five times a second.

**Test.** `no_vessel_seems_dark_when_platforms_die_or_return_or_the_fleet_stalls_for_a_while`.

# returns-3: a backlog that filled its own uplink

**How it showed.** A vessel with 256 kbit/s up came back with 100 lockouts. It was live and voting, and 14 minutes later none was ordered, nor a new one.
Seeds 5100010157 and 7710003704 were this. The review of d77cf73 found it.

**Cause.** It put the same 2 kB of backlog in every event. The copies overfilled its uplink, so its events came too late to be cited. Offers then had no room,
so nobody else could carry the proposals either.

**Fix.** While over 200 ms of decisions wait on the uplink (`Budget::is_congested`), an event carries no backlog, and one fresh proposal at most. The queue drains,
the next event is in time, and the offers get out.

**Tests.** `a_live_vessel_with_a_narrow_uplink_has_its_backlog_and_its_new_lockouts_ordered`, the two seeds, and
`a_backlog_is_ordered_in_time_however_narrow_the_uplink_and_long_the_reasons`. Simulated, 100 lockouts take 18 to 60 s on uplinks of 96 to 384 kbit/s.

**Cost.** A candidate whose uplink is that full carries one proposal in that round, and leaves the rest to the next.

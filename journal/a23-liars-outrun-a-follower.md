# a23: liars outrun a follower (open)

**How it showed.** It was a known issue. Simulated: five of 16 members filled their events for 150 s, and a follower on 64 or 128 kbit/s was then over 140 s behind.

**Cause.** A follower fetches every entry, and they make more than its link can bring.

**Fix.** None has been tried. A follower would have to go by checkpoints alone while it is outrun. Until the liars are removed it is late, and does not say `live`.

**Test.** `a_follower_keeps_its_minute_though_five_of_sixteen_fill_their_events`, which is expected to fail.

# a23: liars outrun a follower (open)

**How it showed.** It was a known issue. Simulated: five of 16 members filled their events for 150 s, and a follower on 64 or 128 kbit/s was then over 140 s behind.

**Cause.** A follower fetches every entry, and they make more than its link can bring.

**Fix.** None has been found. To go by checkpoints alone was the plan, and a measurement ruled it out. The liars' lockouts are granted, some 190 a second, so the ledger itself grows by 120 kbit/s, and a follower
holds the ledger. Their ids alone, which no packing shortens, are 49 kbit/s. So either the rules must limit what one member can have ordered, to less than an honest [full backlog](returns-11-a-full-backlog-on-double-hops.md)
needs, or a follower must do without the ledger. Until the liars are removed it is late, and does not say `live`.

**Test.** `a_follower_keeps_its_minute_though_five_of_sixteen_fill_their_events`, which is expected to fail.

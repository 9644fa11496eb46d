# observed-33: a faded node's saved updates stayed on its own disk for a minute

**How it showed.** The lab found it, in `overlapping` with seed 21621742 on 480 real processes on one machine: *saved updates survive* was broken for 333 keys. Two nodes had been connected throughout, on links faded to 400 kbit/s and more.
They were put back to old disks, and what they had saved in the 40 and 65 s before was nowhere else.

**Cause.** Decisions filled the uplink. Telemetry then keeps a hundredth of it, and changes of subscription, which go first and are many while routes flap, took all of that. A node's own updates had a head start only among the pushes.

**Fix.** Once its own have been due for 3 s at most of its subscribers, a node sends them to two of those on the decisions' lane, every 3 s at most. It starts from a place a few seconds back,
since its last pushes may still be queued. It goes on until 30 s after the need has passed.

**Test.** `a_saved_update_reaches_a_second_disk_in_half_a_minute_though_decisions_fill_the_link`, in the simulator. At 40 to 90 kbit/s the longest waits were 36 to 59 s, and are 15 to 22.
At 30 kbit/s a node writes about as much as its share carries, and two of three seeds still take nearly a minute.

**Cost.** Each of the two takes at most a thirty-second of the uplink from decisions, in pushes of at most 16 kB. Those two may get patches in place of runs, and so gaps in history, which the author fills.

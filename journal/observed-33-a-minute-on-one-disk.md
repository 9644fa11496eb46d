# observed-33: a faded node's saved updates stayed on its own disk for a minute (open in part)

**How it showed.** The lab found it, in `overlapping` with seed 21621742 on 480 real processes on one machine: *saved updates survive* was broken for 333 keys. Two nodes had been connected throughout, on links faded to 400 kbit/s and more.
They were put back to old disks, and what they had saved in the 40 and 65 s before was nowhere else.

**Cause.** Decisions filled the uplink. Telemetry then keeps a hundredth of it, and changes of subscription, which go first and are many while routes flap, took all of that. A node's own updates had a head start only among the pushes.

**Fix.** Once its own have been due for 3 s at most of its subscribers, a node sends them to two of those on the decisions' lane, every 3 s at most. It starts from a place a few seconds back,
since its last pushes may still be queued. It goes on until 30 s after the need has passed.

**Tests.** In the simulator, at 40 to 90 kbit/s. Over twelve seeds the longest wait of a fade was 45 s on average without the fix, and is about 25 with it: `the_slowest_saved_update_of_a_fade_does_so_on_average`.

**Still open.** About one seed in four has a wait of over 30 s, and the worst seen was 39. `a_saved_update_reaches_a_second_disk_in_half_a_minute_though_decisions_fill_the_link` had passed on its three seeds by luck.
It now has twelve, and is expected to fail. A node takes some 13 s to find that its link has faded and its pushes are overdue. In the seeds that were traced, its modem then stayed full while its neighbours came and went, and what it sent
on the decisions' lane did not arrive or was not taken. These each mended some seeds and spoilt others, and none was kept: starting from 8 or 16 s back, a twelfth or a sixth of the uplink, three or four neighbours, and beginning after 1.5 s.

**Cost.** Each of the two takes at most a thirty-second of the uplink from decisions, in pushes of at most 16 kB. Those two may get patches in place of runs, and so gaps in history, which the author fills.

# observed-33: a faded node's saved updates stayed on its own disk for a minute

**How it showed.** The lab found it, in `overlapping` with seed 21621742 on 480 real processes on one machine: *saved updates survive* was broken for 333 keys. Two nodes had been connected throughout, on links faded to 400 kbit/s and more.
They were put back to old disks, and what they had saved in the 40 and 65 s before was nowhere else.

**Cause.** Decisions filled the uplink. Telemetry then keeps a hundredth of it, and changes of subscription, which go first and are many while routes flap, took all of that. A node's own updates had a head start only among the pushes.

**Fix.** Once its own have been due for 3 s at most of its subscribers, a node sends them to two of those on the decisions' lane, every 3 s at most. It starts from a place a few seconds back,
since its last pushes may still be queued. It goes on until 30 s after the need has passed.

**Tests.** In the simulator, at 40 to 90 kbit/s. Over twelve seeds the longest wait of a fade was 45 s on average without the fix, and is about 25 with it: `the_slowest_saved_update_of_a_fade_does_so_on_average`.

**A second cause.** One seed in four still had a wait of over 30 s, and up to 41. A lean node sheds its neighbours, and those, short of links, drew it again and again. Their handshakes kept its modem full.
Now a node that has half of its links, and is neither lean nor starved, draws nobody whom it knows to be lean. Ten lean members of 32 had 1,764 calls a minute, and now have ten: `lean_members_are_not_called_again_and_again`.
`a_saved_update_reaches_a_second_disk_in_half_a_minute_though_decisions_fill_the_link` passes on its twelve seeds, with 29 s at worst. Eighteen fresh seeds had 28 s at worst.

**Limits.** That leaves little slack. A node takes some 10 s to find that its link has faded, and each caller must learn of it once.

**Cost.** Each of the two takes at most a thirty-second of the uplink from decisions, in pushes of at most 16 kB. Those two may get patches in place of runs, and so gaps in history, which the author fills. A member that is no longer lean must find its own links.

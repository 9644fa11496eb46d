# A copy voted beside its original, and had the member expelled

**How it showed.** The case `twins_are_told_and_leave_doubt_until_one_stops` starts a fresh backup while its original runs. Under the rule of lists it failed in 8 runs of 8.
In four more, on real processes, the member was expelled within 10 to 14 s. Release 0.1.0 lasted the 30 s in four of four.

**Cause.** A clearance covers only what the key signed before this start. The copy was cleared about a second after it started, between two idle rounds, and both machines signed the next.
In the logs of 0.1.0 a marker took longer, and the original's next event voided each before it came back.

**Tried first,** in the commit before `voting/twin.rs`: abstain for 15 s after any unknown or very recent event of one's own. The case held six times of six. But that delays
every node that is put back quickly on an old disk, and two stories of `disks` failed.

**Fix.** Twins keep taking each other's links, twice a second on loopback. A node that started on a suspect disk abstains for 15 s whenever it loses over two thirds of its links within 5 s,
until it has signed for 15 s without that. It is cleared and live meanwhile, so a stall can't leave it suspect. The case held six times of six.

**What is left.** This was tried only with seven members on loopback. In a large fleet the two may share too few neighbours, and over a satellite the copy may sign before its links are taken.
A copy that does not show is not watched. The threat model still says that the member will most likely be expelled.

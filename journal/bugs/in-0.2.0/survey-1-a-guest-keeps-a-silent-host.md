# survey-1: a guest keeps a silent host (open)

**Found by** an independent tester of the check from outside, on real processes of 2ad29efc, over emulated satellite links on a crowded machine.

**Promise.** `docs/delivery.md`, C16: a host that lies, withholds or dies is left within about five seconds.

**How it showed.** Ten platforms made three decisions a second, and a vessel's hosts were paused one after another. It cost time, and no answer was seen to be wrong.

| The vessel's link | Seconds until it had another host |
|---|---|
| 64 kbit/s | 4.6, 6.5, 2.5, 5.3, **11.1**, 6.2, 7.7 |
| The same again | 4.9, 8.0, 9.1, **13.3** |
| And again | 4.4, 4.6, **11.5** |
| 2 Mbit/s, metered | 3.8, 5.1, 5.6, 6.9, 7.7, 4.3, 4.4 |

**Cause**, from reading `review_host` in `rounds/gossip/hosting/mod.rs`. The mesh knows in about two seconds that a neighbour is silent. But that ends a hosting only while the guest `is_stalled`, which it is not once it is behind,
or while it gets its rounds from others. It then waits out its `patience`: six answers on a thin link and three on a wide one, and one more for each host in `failed`, up to five. An answer is 4/3 of a round trip.
`failed` is emptied only when every possible host is in it, so a host that failed long ago still lengthens the wait. The wide link's first five figures show that.

The site `guests` allows 15 s, and [missed that once](verdicts-on-each-promise-at-29d2cc09.md). That record is gone. A round trip of 1.5 s, behind a queue, would do it at the third host.

**Fix.** None was tried. A guest that hears other possible hosts could leave a silent one at once, since its own link is then not at fault.

**Test.** `light_peer_hosts.thin_guest_keeps_a_silent_host`. It is played on request, since it takes a race to show.

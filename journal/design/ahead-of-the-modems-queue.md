# Ahead of the modem's queue

**The problem.** One TCP transfer fills a modem's queue, and the node's packets wait in it however little the node sends. Once a quorum needs such nodes, every round pays those queues both ways.
Only a router or the modem can prevent that, and it must be able to tell the node's packets from the rest.

## What to mark

These are 32 real nodes on a busy machine, with the full load and one seed. For 90 s, half of the modems have an upload, two downloads and a buffer of a second.
`crowded-modems` has one queue each way. In `fair-queue`, marked packets have their own, with three quarters of the rate.

| In those 90 s | To final, p50 / p99, s | Age of updates, p50 / p99, s | kbit/s sent | Packets a second |
|---|---|---|---|---|
| One queue | 14.9 / 21.1 | 11.7 / over 60 | 378 | 112 |
| The same, while the machine was overloaded | 16.1 / 33.4 | 36.9 / over 60 | 253 | 91 |
| Fair queue, only decisions' packets marked ([patch](packets-switches.patch)) | 3.6 / 4.3 | 2.8 / 23.7 | **1,567** | 245 |
| **Fair queue, every packet marked** | **3.5 / 4.3** | 0.9 / 8.2 | 471 | 120 |
| The calm before it | 3.5 / 4.5 | 0.7 / 1.9 | 531 | 126 |

We had planned to mark only decisions. That triples the bytes. Our explanation, which we did not trace: marked packets overtake the rest of their own connection, so QUIC takes those for lost and sends them again,
and the shaper's reports mostly ride on marked packets and see no queue. So the socket marks everything, as AF21. The shaper already puts decisions first within the node's own traffic.

The price is that a node's catching up also goes ahead of the crews. The recipe keeps a quarter of the link for them.

## The recipe

`deploy/router/prioritise` uses HTB with two classes, and an IFB device for what comes down. It also matches the fleet's port, since a provider may clear the mark.
We would have tried CAKE first, but the kernel that we test on lacks it, and an untested recipe is worth little.

`tests/cases/queues.py` puts a real node behind a real router and a token-bucket modem of 2 Mbit/s, beside real TCP both ways. With no recipe, `doctor` names the queue. With the recipe, matching by the mark alone, it names none,
the node's queue drops nothing, and the transfer keeps over half of the link. The matches by port and for IPv6 are installed, and no test sends by them.

**The limit.** The router must know the rate. In a fade below it the queue moves back into the modem, where only the provider's own classes of service help. The lab's fair queue is at the bottleneck, as such classes are.

## Doctor

TCP fills and drains a queue by turns, so the last delay often misses it. The node keeps a peak that fades over half a minute, and `doctor` notes one over 300 ms.
A queue that never drains at all is taken for the route within a minute, and is not named.

# A cursor, and no queue

## The problem

Telemetry's delivery had grown one mechanism for each benchmark: a ration for each author, a release buffer, a queue for each
subscriber that condensed itself, deputies, muting, a word for being crowded, a trickle, a window, a headroom and an inbox for early runs.
All were sized from a configured rate. When one link in five faded unannounced, the p99 age of an update was 173 s and the fleet
offered twice its usual traffic (480 real processes, dde0e02).

Most of them answered one question, *what to do with a run that can't be sent yet*. The answer that needs no mechanism is not to keep it.

## The design

A feed keeps a cursor for each subscription, and when the link has room it sends whatever leads from there to what it holds. That is
delta-state replication, as in Almeida, Shoker and Baquero, and much as Scuttlebutt's trees do it. A subscriber that waits gets one patch in the
place of many runs. The transport's credit is the only throttle, and all else is fetched by the mesh's one fetcher.

| Was | Is |
|---|---|
| Ration, release, queue, condensing, muting, early runs | The cursor, with authors in the order of a virtual clock |
| Window, headroom, two meters, the trickle, "crowded", "thin" | The transport's reading of its queues |
| Leads, tries, doubts, dribblers' turns | Claims, and the fetcher's one retry rule |
| Deputies; blame and strikes in the mesh | A detour to whoever has delivered; one favourite for a large state |
| Distance vectors with costs, hold-down, probation and subscriptions | Two bitmaps: who is at one hop, and who within two |

| Without tests | Lines | Constants |
|---|---|---|
| `observed`'s delivery and the node's side of it | 3,693, now 2,745 | 101, now 31 |
| `mesh`'s routes, links and adverts | 622, now 283 | 23, now 5 |

**Reads after a start.** A node once held its reads for 149 s. We did not trace that run, but the rule allowed it: a claim of any of the first three
neighbours was waited for 120 s while it was "being fetched". Now every neighbour that answers is a witness. Once any three are content, the
first three get only the time for a feed and a few requests. The price is that an honest first witness with a large state that nobody else
holds is not waited for to the end, unless that state is the node's own.

## Figures

All simulated, on geo at 5,000 updates a second, seed 0, one run each, with decisions going on. None is from real processes. The
transport was rebuilt at the same time, and the rows after the first have it, so they don't show what this change did alone.

| `freshness steady --seconds 40`, 480 nodes, on the plane | Age p50 | p99 | kbit/s up, all traffic | Packets/s |
|---|---|---|---|---|
| Before | 2.9 s | 5.0 s | 845 | 250 |
| With cursors | 2.7 s | 4.6 s | 822 | 233 |

| `freshness rejoin --seconds 24 --apart 30`, 480 nodes on the grid (b6346f5) | Age p50 | p99 | Worst | kbit/s up | Packets/s |
|---|---|---|---|---|---|
| Calm | 2.7 s | 4.9 s | 6.4 s | 744 | 234 |
| 150 cut off | 2.8 s | 4.9 s | 5.2 s | 637 | 256 |
| The minute after the heal, between live nodes | 3.0 s | 7.3 s | 13.9 s | 974 | 361 |

Counting the returning nodes before they were live, the p99 was up to 14.7 s. A calm p99 of 4.9 s leaves little under the limit of 5.
We did not measure a restart, a burst or a return after days at this size.

| 160 nodes on the grid (b6346f5), a third faded to 400-900 kbit/s with 3% loss in bursts | Age p99 | Between clear links | kbit/s offered |
|---|---|---|---|
| Calm | 2.8 s | | 588 |
| Faded for 40 s | 29.1 s | 6.1 s | 587 |
| The 20 s after | 6.6 s | | 578 |

So a fade no longer brings more traffic, but it does cost the clear links something: 6.1 s against 2.8. We did not trace that. Our guess is
the seconds before a relay has measured its fade and its subscribers have moved.

`--bench cost` at 480, with replicas alone, gave 331 kbit/s into each node and 0.0125 of a core. The aim of 2.5 s at 480 is out of this
design's reach at that cost: three of its 4.6 seconds are an author's wait between signatures, and a third of that wait is three times the signatures.

## What went wrong

1. **Our own updates first, always**, starved the relayed ones in a burst. They now have only a head start.
2. **A packet parked for each feed.** The transport called a peer clogged only past one packet. With twelve feeds and 16 kbit/s that is
   a queue of many seconds, and the age was 42 s. For telemetry a peer is now clogged past half a second of its credit, however little that is.
3. **We first did that for every class**, and three more tests of followers failed. They passed with the packet restored for the other classes.
4. **A vessel spent a whole brief link on manifests**, one for each of 24 askers, and no copy of its state got out. Hence the favourite.
5. **Runs that led nowhere.** After a restore from an old disk, a feed kept sending a chain that branched off behind the subscriber, who kept
   subscribing again. The test of drawn cuts and crashes found it.
6. **Routes by lot alone loaded the busiest relay 1.37 times the mean.** Weighted against relays with many links it is 1.27, and 1.15 at 480.
7. **Adverts every 40 ms for each link** rerouted a cut of a third in 4.5 s, and one node then lost five links in the heal, where a test allows four.
   At 20 ms it is 2.2 s, for 11 kB a node (meshes alone, 160 members). That test's margin is thin.

## What it gave up

- **A busy vessel sends a copy to each neighbour**, as patches, where a deputy had one. It stays fresh, but fills what decisions leave of its uplink.
- **A burst may fill what decisions leave of any link.** Pushes were held to 28%.
- **Routes count hops**, and no longer prefer a short round trip.
- **A question about history** still has its own relay and timer, and no retry. It crosses several hops, and the fetcher asks only neighbours.

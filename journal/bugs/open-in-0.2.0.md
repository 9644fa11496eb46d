# What is open in 0.2.0

[The known issues](../../docs/known-issues.md) tell users what is open now. This is that list as it stood at 86b9766f, with the runs that showed each item, and the name
under which this journal has its account. An item with no test that is expected to fail is marked †.
[The runs on many machines](../design/beyond-one-machine.md) and [those of liars at 480](../design/in-turn-with-earlier-releases.md) have the later ones.

## Wrong answers

- A dead bridge's value can show as `good` at a reader that hears its platform's votes, but neither its updates nor its signs of life. That takes neighbours that all lie, or a restart of the reader while none can get those updates, which lasts ten minutes at most. This is from reading the code †.

## Lost data

- History is lost if its author's disk and then each keeper's fills to the last byte, even one at a time. It is listed as a gap (upkeep-3).

## Work that is refused, or never judged

- A node whose key is changed while its disk hangs sends no retraction until the disk answers (`a_change_of_key_on_a_disk_that_hangs`). Nor does a start that can't read its key, or whose disk begins to hang midway. Its turbines turn `unknown`, and any other node takes NOT isolated.
- On a crowded machine, a node that writes 100,000 `fleet/` keys in a minute can get 409 `full`, though another has deleted them all (entries-3).
- Behind a filter that lets no answer through but to its own port, a node does not take up its new key until it is stopped and `join --via` is run (steward-4).

## Forkers that keep their votes

- A forked stream can go unproven if a hundred authors are writing (votes-21).
- So can one whose branches differ greatly in length, in about one simulated run of sixty †.

## Missed deadlines

- In the one run of `thin-links` at 480, a vessel still lacked thousands of saved updates when the time to settle was over. So the lab calls *saved updates survive* and *one observed state* broken. It is untraced (lists-at-480 †).
- Once, after a member's twin had stopped, seven nodes did not come to one digest in time. Once in 70 more runs, the doubt was not shown within a minute. Both are untraced, and fail `entries.twins_are_told…` (twins-1 †).
- Liars just under a third that halve and spoil at once (`mingle`) can make a lockout take 26 s, simulated among 200 members that are short of processor. Nothing convicts them, and no liar of lists has been timed at 480 (what-a-liars-beat-costs †).
- A lone forker can give each node other proposals, so that heads are lost until it is expelled. This is from reading the code (what-forks-cost †).
- Once in over a thousand runs of one case, a node that was put back from a backup was not live after 90 s. The cause is unknown †.
- Dozens of forkers together can sign [a fork bomb](../../docs/design/safety.md#10-forks) that stalls rounds for longer, and takes more memory, than any useful bound. One forker with accomplices can cost a node 90 s of waiting in an epoch (`nor_can_a_forker_with_an_accomplice`).
- On a crowded machine the console once failed to show a permit. The cause is unknown †.
- Among 480 on 0.06 of a core each, the p99 to final [misses its goal](../design/figures-before-0.4.0.md#decisions) in every scenario. It is up to two minutes when faults overlap, and one while 159 fork †.
- When every first uplink of 480 fails at once, on 0.06 of a core each, the next verdict took 53 s for a goal of 20, and not every node was live again within 50 s. Among 120 it takes 11 s. The scenario `provider-outage` holds that goal.
- When two thirds of the platforms go behind NAT in one instant, proposals of the next few seconds take up to 24 s †.
- About one simulated fleet in a thousand whose paths change does not settle in two minutes. Twice the whole fleet had stalled, once of those with every link up. In others one or two nodes did not catch up, such as a newcomer to a fleet that had nearly all moved. All are untraced, and none broke a rule of safety (paths-at-size †).
- Liars who name many hosts of one subnet can aim more dials at it than at one host (`nor_at_its_subnet`).
- In one run of three at 480 real processes, on a machine that was all but full, observed state had not agreed two minutes after the last write. Smaller fleets that are starved of processor lag, and none has diverged (starved-1 †).
- In one simulated fleet of some 3,500, a node that came back lacked a flooding liar's own keys for over two minutes. No honest member's were late (flooded-1 †).
- Decisions can take over 1.5 times as long as in the calm with two thirds of the platforms behind symmetric NAT, or with eight of 30 behind one gateway. The scenarios `cgnat-symmetric` and `one-uplink-farm` hold that goal, and each met it in its last run among 120. A fleet in which most platforms are behind gateways has few relays, and has not been tried.
- Long backlogs at several members take over two minutes to order if most of the fleet has a vessel's uplink (returns-18).
- A trend over an hour of a `fleet/` key that every member writes takes [17 s](../design/figures-before-0.4.0.md#reads) among 480, where the goal is 0.2. One of the busiest key over a day takes 1.3 s, for a goal of 1 (an-index-by-author †).
- A node that returns on a faded link behind a deep queue can miss its two minutes. Two of eight did in one simulated run, which a byte more in one message tells from a run that holds (returns-9 †).
- No node is live while a round takes over about 12 s, or 8 s in a large fleet, so returns then miss their two minutes. Lockouts can still be [read with `proof_wait`](../../docs/reference/api.md#when-a-node-answers). That has happened at 480 real processes in the worst weather, on a machine that was short of processor (returns-21).
- Nor is any node live while a close election has held up the order for over 25 s, though it hears every other. It can't then know that nothing is final elsewhere (returns-12 †).
- A return after three days went up to 14% over its budget of traffic, in [one run of 48 nodes](../../docs/performance.md) under the load of 480. It has not been run at 480 since the fixes (returns-15 †).
- Liars that stay through some 800 key changes can grow the ledger until an empty disk takes over two minutes to fetch it (rosters-4).
- With all 60 vessels of 480 on 64 kbit/s and each sending out a crew, one stopped being live in [the one simulated run](../design/a-host-for-a-thin-link.md#figures). The cause is unknown, and no permit has been timed at that size †.
- A thin link's observed state can take over five minutes to agree once writes stop, and among 48 nodes under full load a vessel on 128 kbit/s had not caught up with three days of it after 29 minutes (returns-23). Liars can fill the order faster than a thin link can fetch it (a23).

## The last whole run of the tests

It was of e89d580b, beside six other fleets, at a load of over 1,000 on 32 cores. 39 of 768 cases and 5 of 408 real-time tests failed, most of them because no node was current.
Those 44 were run once more, unchanged, when the other fleets had stopped, and all held. There was no time for a second whole run.
Among them were both of `restores.readings_at_a_node_whose_disk…`, where a starved node gave a plain read that was 90 s old. We did not trace that.
That commit also has the five-minute test of a thin link again, as an expected failure.

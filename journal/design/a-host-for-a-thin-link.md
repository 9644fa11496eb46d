# A host for a thin link, and for a node that comes back

> *Partly superseded.* A node that [comes back on a sound link](a-third-comes-back.md) no longer takes a host.

All figures are simulated, on geostationary links, unless they are called real. Each is one seed unless several are given.

## The problems

- A vessel on 64 kbit/s *followed* by certificates. It was never live, so it never said "safe to board" and gave no permit.
- A vessel's place in the grid costs some 200 kbit/s each way, which is three data plans.
- Nodes that came back on 180 to 300 kbit/s, beside downloads and behind 3 s of queue each way, stayed 20 to 50 rounds behind.
  Two stories of `deadlines` showed it: one or two of eight were not live in two minutes.

A round is now a kilobyte or two, so one neighbour can send it whole. [delivery.md](../../docs/design/delivery.md#hosts) has the design.
It retires `sync/following.rs`, `presence/following.rs` with its hearsay and hails, feeds in one direction, and `Wanted::Hosting`. They are at 36ce1a17.

## Deep queues

We guessed that notes and long answers filled the link. A count by kind showed that they did not. Telemetry took two thirds of it, since credit
that was granted for answers could be spent on anything. And rounds of which a rumour had left a part were never fetched whole, so the order waited a round trip of 5 s at each step.

| Seconds until the last of eight was live | Seed 1 | Seed 8 | Seed 2 |
|---|---|---|---|
| As it was | 2 never | 1 never | |
| Credit reserved for answers, partial rounds fetched, no rumours asked for | 2 never | 1 never | 2 never |
| And a host from the start, all the gap asked for at once, the uplink spared, and no flapping out of lean | 63 | 60 | 65 |
| That, with every host's stream waiting for credit | 1 never | 80 | |
| As chosen: only a link under 112 kbit/s waits for credit | 63 and 86, for seeds 1 and 8 | | |

The first cure emptied the link and gained nothing. The bound was round trips and not bytes: a lost packet costs 6 s or more there, and the fleet makes nine rounds in that time.
A push needs no round trip. The changes in each row were measured only together.

## What failed on the way

- **A stream that leaves at once, on 48 kbit/s.** When rounds took 6 s and candidacies were 7 kB, the modem overflowed. What was sent again was not paced, the guest
  turned to a second host, and the link stayed full of repeats. So the thinnest links are paced by credit.
- **Fetching beside the host.** A guest on 64 kbit/s that was five rounds behind asked others for the same rounds. That took the host's credit, so it stayed behind for good.
- **Rounds at any price.** A backlog of 45 decisions a second outruns 64 kbit/s, and the guest lost its minute fetching rounds that it then jumped over. So one thing is left of
  following: a lean node that is outrun takes only entries (`node/lag.rs`). It is a few lines, and has no messages of its own.
- **Markers kept the fleet awake.** A guest that does not sign sends a marker every 7 s, and it signs only in an idle fleet. Six of them held 48 members at 70 rounds a minute, where idle is 21.
  A marker that nobody waits for is now *routine*, and wakes nobody.
- **A link that fades to 40 kbit/s stayed full for half a minute**, though the node was lean in 4 s. Its terms could not get out, so hosts sent at once as if to a wide link, and those that it had shed
  called again about once a second. A saved update was on one disk for up to 39 s. The guest now asks for its pace in every summary, dials nobody in place of a silent neighbour, and is left alone
  by those that it has hung up on. The first two by themselves gained nothing. With all three, the worst of each of twelve seeds was 10 to 24 s, over the first 44 s of the fade.
- **Telling its last rounds later.** They draw long answers, so we put them off until the node was level. By then it had signed again, the fleet had let go of what it kept for it, and a fork went unproven. That was undone.

## Not tried

- **Guests that always sign.** By arithmetic a guest's beat is a round trip late, so no list names it, and every line would need a second sum in every round.
- **A bid from a distant guest.** It would have to aim a round further ahead, which is what a candidacy costs.
- **A second host that streams too.** It would double the bytes to save the few seconds that a change of host takes.

## Figures

| Simulated, 48 members of which six are guests (`sim/tests/guests.rs`) | |
|---|---|
| On 64 kbit/s down and 32 up: a dispatch until final; from then until it has all that a permit takes. The slowest of six. | 5.4 s; 6.7 s |
| A vessel with a budget, both ways, with next to no telemetry: idle; 200 decisions a minute | 14; 45 kbit/s |
| A lone proposal at a platform: idle; busy | 2.7 to 3.0 s; 2.9 to 3.4 s |
| The same at a guest | 4.6 to 4.8 s; 4.6 to 6.3 s |
| Rounds in half a minute: with votes to spare; when guests' are needed | 46; 25 |

| Real processes, of a debug build on a crowded machine, with no telemetry | |
|---|---|
| `guests` at 32, seed 51404317: its four vessels, two of them on 64 kbit/s | Live in every sample. Their own decisions took 4.2 to 10.1 s, and plain reads up to 5.9 s. |
| Their traffic, both ways: while the fleet was only read; at 200 decisions a minute | 22 to 25; 30 to 53 kbit/s |
| Seven platforms that were down for 50 s | Back in 7.2 s |
| An idle fleet of 28 on loopback: a vessel with a budget; one with none; a platform | 21 to 24; 85; 102 kbit/s |

So only a node that has a host is nearly silent. The others' cost is some three small packets a second on each link.

**At 480 the story of permits failed.** With all 60 vessels on 64 kbit/s, each sending out a crew, one stopped being live, and the run ended there with no figure (ea129dc7, `GUESTS_MEMBERS=480`).
It was not traced. Our guess is signs of life: 60 vessels and 60 platforms give about 24 kbit/s of them, beside the rounds. A single thin vessel at 480 was not run, and nor was a return after three days.

**After a short cut** of 6 to 25 s, a fifth of 64 members were level in 3 to 12 s, half of them on 300 to 500 kbit/s. That is far from two round trips. Handshakes and telemetry overfill the link for the first five seconds.
Holding back the credit of peers that are only just back gained one or two seconds.

# Many forkers at once

**Problem.** With 159 of 480 real processes forking, rounds took 11 to 24 s and nobody was expelled within a minute.

**Where the seconds went.** We traced each node's frontier, the forkers that it knew, and whom its bodies cited. A node gets an event by two
relays, and a third of the relays were forkers. So it saw both branches of about a fifth of the forks, and cited the other forkers by whichever
branch it had. Everyone then had to fetch those branches, and the branches that they cited, with a kilobyte of prints for each body. In the
simulator at 480, three rounds took 20 s, at up to 1 Mbit/s of answers. An accusation was 71 kB, because it was made of whole rounds' totals.

So the cost is in *citing* a forker, and the cure is to know them all first.

## The options

| | |
|---|---|
| An alarm: each node sends its totals to eight neighbours, once | What we had. Two seconds later the median node knew 108 of 159. Each further wave multiplies the bytes and the checks. |
| An unproven list of suspects | Not built. Thirteen lying neighbours can name every honest member, while only about six honest ones name each forker. |
| Ask for the two line sums that convict each forker | Not built. We reckoned 130 kB and 2,500 bodies to check at each node, and evidence nearly as long. |
| A checksum of the parents, from which a reader solves for the branches | Not built. It saves the prints, and every branch must still be fetched. |
| **Pairs of single signatures** (`node/src/gossip/forks.rs`) | **Chosen.** 170 bytes for each forker, and two checks for any number of them. |

A sum can't be split, but its relay still has the terms. A node that has caught a member says so, the relays show it their branches, and it has a
pair. Its neighbours ask for the pairs that they lack, and offer them on. A round with three or more new forkers is not cited until that has gone
quiet. The pairs add up to the evidence too: 4 kB against 79 forkers, where 39 had taken from 15 to 37 kB.

A proven forker is now *shunned* altogether while the others are a quorum. It is no feed, is asked for nothing, and gets no answers.

## What failed

- **Relays that showed a branch only when they had caught its author themselves.** A quarter of the forks were seen only by others, and never became pairs.
- **Waiting for whatever was on offer.** We had made `fork` offer proof against everyone and give none. Liars took turns, and held each round for
  the 5 s that we allowed. Offers may now begin an epoch's first wait, and only proof draws one out.
- **One wait for all rounds.** Forks in the round that a node had yet to sign kept it from signing, and a comparison took 9 s.
- **The first real run**, which the simulator had passed with a p99 of 14 s. There, all forkers come back in the same two rounds. Real ones
  came back over more than a minute, a few in each round, with few links and late events. Few relays had their branches, so they were cited before they
  were caught. And each time that one was caught, every node found its turn come and someone unaccused: 400 nodes made 1,785 accusations, and checking those
  took what processor was left. Rounds took 12 to 40 s, and nobody was expelled.
- **The second.** Honest bodies still cited a forker or two, and an accusation of 8 kB had not reached half the fleet after 14 s in the lane for catch-up.
  The first expulsion to be ordered named one member of the 159.
- **The third.** No honest body cited a forker, yet rounds took 11 s. Nodes waited out the comparison in every round, for members that they would not have cited anyway.

So while there are forkers, a *newcomer*, who has missed one of the last few rounds, is cited only to complete a quorum. An accusation that names new
forkers restarts everyone else's wait, and past three, one that names nobody new is not even checked. It leaves at once, and is carried only when the pending
ones cover every known forker, or after 20 s half of them.

## After the expulsion

Expelling a third shrinks the grid, and seats were numbered row by row, so nearly every link changed. In a simulation of 240, the new epoch had
no head for 15 s. A square that shrinks now loses its last rows and columns, and the other relays stay in their lines. With a first
version of that, the same seed took 7 s.

## From one moment

The lab used to restart a node to make it a liar, and a restarted node rests, so the forks were spread over half a minute. A liar now runs from the start and
begins on a cue. That was much harsher: **the order stood still for 50 s**. We logged each node's rounds, what it cited and every check that it made.

| 159 of 480, real processes | What the log showed | All expelled, at the last node, s |
|---|---|---|
| As it was | Some 25 honest members were resting. So no recent round had a quorum without the forkers, and nobody waited for one: 259 of 321 cited known forkers. The comparison had also run into its limit, with 140 known at the median. That round took 20 s, and the accusations could not spread through it. | 73 |
| Fresh forkers are taken to be dispensable, nobody rests while there are many, and the limit grows with those proven | All knew all 159 before they signed. But two resting members had skipped the round, and the rest waited the whole 20 s for them. Citing a couple of forkers then cost 2.5 s. Meanwhile two small accusations had become backlog, and one was left behind. | 158 at 40 to 43, and one at 70 |
| The wait is 3 s, and a second for each forker that would be cited. All expulsions are carried first. | Not yet run at 480. | |

One run each, with `scenarios/forkers.toml` cut to 75 or 85 s, on 32 cores that were full before the forks began. Our wrong guess was that checking accusations used up the processor again.
It was short, but the seconds went in waiting. After the two long stalls the backlog kept rounds rough for half a minute more.

| With all of that | All expelled, at the last node, s | p99 s while they forked, and afterwards |
|---|---|---|
| Real, 39 of 120 | 15 | 11.3, and 3.8 |
| Real, 25 of 120 | 16 | 13.4, and 4.6 |
| Simulated, 79 of 240 | 16 | 10.0 over both |

So an expulsion is not yet free afterwards. In the simulation about 13 of the 161 were still resting 40 s after it. We suspect those whom the smaller grid had moved, and have not traced it.

## Before that

The target is all expelled within a minute, and a p99 of 20 s. With [smoother rounds](what-keeps-a-round-rough.md), and 480 real processes on 56 virtual cores (bb6666a):

| Forkers | p50 / p99 s | Expelled after, s | p99 in the next minute, s |
|---|---|---|---|
| 159 | 7.5 / 14.0 | 153 at 40, and 6 at 50 | 4.9 |
| 159 | 6.2 / 21.1 | All at 39 | 4.1 |
| 80 | 8.8 / 20.2 | 65 at 26, 14 at 50, and one at 58 | 8.2 |

Those times run from the liars' restart to the first node that ordered the expulsion. The liars do not fork at one moment, since each first rests for 12 to 30 s.
With 159 as `forge` the p99 was 77 s, for [other reasons](relays-that-forge.md). What follows is the way there. One run each. The times to expel include restarting as a liar.

| `fork` | p50 / p99 s | All expelled, s |
|---|---|---|
| Simulated, 39 of 120, before (b1b5e6d) | 6.4 / 15.6 | 43 |
| Simulated, 79 of 240, with pairs | 7.8 / 14.2 | 36 |
| Simulated, 39 of 120 that come back over 20 s, with newcomers kept out | 6.7 / 13.6 | 49 |
| Real, 159 of 480, the first run | no verdicts | never |
| The second | 49.6 / 112.7 | about 135 |
| The third | 41.8 / 71.7 | 118 |
| **The fourth**, with all of the above | **15.2 / 35.4** | **86**, in two changes of roster |

The real runs are `scenarios/forkers.toml` with its calm phases cut to 15 and 25 s, on one machine whose 32 cores were all busy. In each that expelled them, the last
expulsions came after the liars had been stopped. A restarted liar signs only once it is cleared, which takes rounds, so in the third run their first forks were spread over 50 s.
The first two runs did not settle in the time that they were given, and the last two kept every promise that they tested.

In the fourth, the last forker was known 50 s after the restart, and most rounds took 3 to 5 s. One took 16 s, while a few members had yet to sign, about when the
accusations were carried. We suspect that they lacked one which the carrier only mentioned, and have not traced it. The new grid's rounds were still rough half a
minute after the first expulsion. We did not run `fork-bomb` on real processes.

Other characters, simulated, 20 of 61 for 45 s, on one new seed. The p99s are in seconds, and nothing was left pending.

| `forge` | `scatter` | `twin` | `withhold` | `censor` | `garbage` | `heckle` | `fork-bomb` | `delay` | `fork` | `bluff` |
|---|---|---|---|---|---|---|---|---|---|---|
| 19.2 | 18.3 | 16.8 | 16.6 | 11.7 | 11.5 | 10.9 | 9.4 | 8.7 | 8.4 | 7.9 |

On seven machines (47d08e0), the last of 480 nodes knew that 159 forkers were expelled after 16 and 25 s, and eighty after 13 and 20 s. The p99 was 15 to 21 s meanwhile, and
3.9 to 4.6 s afterwards. We have not repeated the run on one machine.

## Limits

- Two forkers in one line can sign with errors that cancel. Their relay's total holds, and its branches then fail alone, so that honest neighbours
  stop believing each other's pairs for the epoch. The order is safe, and the forks are found the slow way.
- A forker that shows its second branch only after the first has been cited is still cited. Readers that have only that branch pay nothing.
- Forkers that come out over more than 20 s are expelled in more than one change of roster.

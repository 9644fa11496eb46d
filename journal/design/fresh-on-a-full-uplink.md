# Fresh on a full uplink

> *Superseded* by [a cursor, and no queue](a-cursor-and-no-queue.md).

## The problem

After [patches and deputies](send-only-the-keys-that-changed.md), the p99 age of an update at 480 was still 17 to 21 s
in a rejoin and 21 to 23 s in a tenfold burst, against a limit of 15. The burst also took 1,241 kbit/s, against 1,200.
We blamed uneven feeds, and meant to let a subscriber leave a slow one. We built that, and took it out again.

## What the counters showed

In the simulator we counted bytes by kind of message and each relay's queue, every five seconds. Later we traced each
late update back through its relays.

- **A burst was over the whole fleet's capacity.** Four nodes in five had a backlog, and two in five had over 400 kB.
  It was made in the first seconds, by runs that left before any author knew of the others' burst.
- **So was a rejoin.** For 30 s events took about 930 of each staying platform's 1,440 kbit/s, before headers.
- **A third of the pushes in a rejoin were useless.** They went to nodes that had yet to pull the author's state. Half a
  minute of such runs costs more than the patch that they wait for.
- **Probes' answers took 50 kbit/s.** With 150 authors differing, nearly every group of eight did, so each named all 480.
- **The worst relays sent no telemetry at all**, for up to 20 s. Decisions left them nothing, even for their own updates.

## The choices

**Fewer bytes under load.**

- A patch packs its numbers in columns of bits, in a Golomb code about each column's median. Pushes get 28% of the link,
  not 35%, and an author waits 9 s at most, not 15.
- A relay with a backlog sends a patch in the place of whatever waits of an author, runs included. The price is again
  history on other nodes.
- A node that is far behind has its feeds mute an author until it has asked for it.
- A probe groups the quiet authors with each other, which halved the answers.

**Each push says whether its sender is crowded.** Requests go to those that are not. With no room in the budget, 4% of the
uplink still carries that word and the node's own runs. This is the one place where telemetry does not yield to decisions.

**Pull first what others wait for:** the authors that the node relays, and small gaps in those that were in step.

**Detours lost.** They were the plan that we began with, and are in 8775446. A subscriber took a slow feed's busiest
authors from another neighbour that was no further from them. A draw between equals kept out loops, so they needed no second
set of routes.

## Figures

Simulated at 480, seed 0, one run each: `freshness burst --seconds 60`, and `freshness rejoin --seconds 40 --apart 60`.
The first row began with 100 and 76 s of steady load. *Worst 5 s* is the highest p99 among the updates that showed in any five
seconds. It is all that we have of runs that we stopped early. From the fourth row on,
a cheaper return for decisions is in too, and some of the rejoin's gain is its.

| Age in seconds | Burst p99 | Worst 5 s | kbit/s | Rejoin p99 | Worst 5 s | kbit/s |
|---|---|---|---|---|---|---|
| 271d79d | 21.8 | 24.9 | 1,266 | 19.9 | 23.0 | 1,153 |
| Detours from any slow feed (never committed) | | | | | 27.3 | |
| And columns, 30%, grouped probes (never committed) | | 24.3 | | | 23.6 | |
| Damped detours, the trickle, useless pushes stopped, 28%, 9 s | 16.3 | 21.0 | 1,127 | | 18.6 | |
| The same without detours | 15.9 | 19.1 | 1,126 | | 17.5 | |
| And relays patch their backlog (116100f) | 11.9 | | 1,045 | 11.7 | 15.4 | 1,005 |
| The same without detours | 11.5 | | 1,043 | | 18.1 | |
| And better-aimed requests (2daabf9), 120 s apart | 11.4 | 12.9 | 1,026 | 10.2 | 14.9 | 1,023 |

Then, with all the rest in, the rejoin's p99 on seeds 1 and 2 was 10.5 and 10.0 s with detours, and **9.6 and 9.8 s** without.
The burst without them was 11.4 s on seed 1. What they did gain was 35 to 115 kbit/s at the busiest node in those rejoins.

**480 real processes** on geo over seven machines, 8775446 (still with detours), seed 60804455, one run. It was valid and its promises held. The
cut lasted 150 s. The figures before are those of two runs of 01ad8e5, whose cuts lasted 75 s.

| | Steady | Burst | The 30 s after | Cut | Rejoin | 150 killed |
|---|---|---|---|---|---|---|
| p99 age, s | 5.0 | 12.2 | 8.5 | 5.6 | 9.3 | 5.7 |
| before | 5.0, 4.8 | 23.4, 20.9 | | | 17.0, 20.6 | |
| kbit/s out, mean / busiest | 791 / 1,175 | 992 / 1,340 | 772 / 1,123 | 722 / 1,187 | 929 / 1,226 | 927 / 1,218 |
| before, mean | 777, 775 | 1,241, 1,228 | | | 961, 973 | |
| p99 to final, s | 4.4 | 4.6 | 5.4 | 5.6 | 6.3 | 7.0 |

Time to final also gained from other changes in between, so this run can't show what the trickle costs it.

## What went wrong

1. **Detours first made things worse.** Where every relay is slow, each node moved 200 to 300 of its authors, and a quarter
   of the pushes came twice. So we left a feed only if it waited over twice as long as two thirds of the neighbours.
2. **Damped, they did nothing.** The trouble comes when most relays are full, and then there is nowhere to go. They did cure a
   test with one thin relay among thirteen nodes (3.6 s against 8.3), until a relay that patches its backlog cured it too.
3. **The slowest relays drew the most detours.** They sent nothing, and we took silence for room. Hence the trickle.
4. **Receivers refused honest authors as a burst began.** A long run that was fair when it left was charged at the rate a
   second later, a hundredth as much. An author may now be 4 kB further ahead.
5. **Urgent pulls starved a thin link**, which fetched the authors that it relays again and again. A test caught it.
6. **Two guesses gained nothing.** Probing twice as often, and calling an author quiet after 6 s and not 8, gave 10.4 s
   against 10.2. Letting pulls fill the downlink to 54% and not 68% gave 12.0 s, and the same mean traffic.

## What limits it now

- **In a burst** the age is the author's wait, and then two hops. Every key of the fleet once in 7 s is what 28% carries.
- **In a rejoin** the late updates are behind relays that decisions fill, most of whose neighbours are slow too.
- **A long absence misses the limit.** After three days dark a returning node is live in 23 s but holds everything only after
  45 s at the median, so the p99 age in that return was 42 s (real, one run, between 116100f and 2daabf9).
  We did not measure the age in faults at 1,000.
- **The mean traffic is not bounded by construction.** Pushes are, but pulls keep 15% of the downlink whatever decisions take.
  [They have since been given a ceiling](a-ceiling-on-the-downlink.md).
- **Steady bytes did not fall.** Columns would save about an eighth of a run, on paper, and every node would have to unpack
  and repack each one to check its hash. We did not build that.

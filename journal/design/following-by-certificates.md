# A thin link follows by certificates

> *Partly superseded.* For which links follow, see [delivery](../../docs/design/delivery.md#stepping-back).

## The problem

At 480 members the events alone come to about 300 kbit/s. A vessel with 128 kbit/s down can never hold the DAG, and
would fall further behind for as long as it tried. It must still learn verdicts within a minute, and propose.

## What we chose

It needs no new protocol. A node that is far behind already jumps to the latest certified checkpoint, and the best
candidates of each round already carry everyone's proposals. A follower just stops subscribing and asking for events,
and so is always far behind.

The question was when to follow. We weighed two ways and built the second.

- A setting. But then 60 thin vessels never vote, and with 150 others dark the fleet stalls for good while members
  that could end the stall look on.
- Follow only while the link is thin for the fleet's size, the node is behind, *and* the fleet is moving. After 20 s of
  stall it fetches the DAG and votes. A quorum that needs it goes at its pace. A story in the simulator's tests covers this.

Simulated, one run, 480 nodes on 600 ms links with 200 decisions a minute and little observed traffic, the vessel on 128
kbit/s down and 64 up for 70 s: it lagged the order by 21 s at the median and 31 s at worst, and knew the verdict on
its own proposal after 37 s. It took in 98 kbit/s, which leaves less slack than we would like, and that fleet's ledger was
young and small.

## A real ledger is too large to fetch each time

With 104 real processes, and a returning backlog that made 6,000 entries and 600 lockouts, the vessel fell 229 s behind.
Its link stayed full for minutes after the burst. We had trusted that a ledger cut into pieces by content changes in
few of them, but a few dozen decisions touch nearly all. It also asked for 16 pieces at once, which is six seconds of its
link, and asked again after two.

- *Smaller pieces* lengthen the list of their hashes, which is fetched every time.
- *Fewer jumps* spend the minute that we have.
- *Judge the entries again.* It has to fetch them anyway. We built this one (`retrace.rs`).

The result is only a guess. The follower keeps the pieces of it that the certificate lists and fetches the others, so
this adds nothing to what must be trusted, and a lying neighbour brings back only the old cost.

| The same scenario and seed | Behind, p50 / worst | Own verdicts, worst | kbit/s in, after the burst |
|---|---|---|---|
| Fetching each ledger (98bf962) | 134 / 229 s | 63 s | 125 |
| Working it out | 22 / 30 s | 34 s | 63 |

## A backlog is nearly all that the link can carry

In [the full-size return](three-days-dark.md) the vessel still fell 86 s behind while 6,000 held proposals were ordered.
We blamed the 2,048 entries beyond which it fetched the ledger instead. Its log showed that only the last jump of five
had passed that, and that it was 57 s behind before it.

An entry packs into about 87 bytes, of which 64 are its signature, and the link brings some 12 kB of them a second. So it can
follow 140 entries a second at the very most. The backlog was meant to take 96 places a round, but each author got at
least one, and 150 authors could make about 130 a second.

- *Send entries without their signatures.* An entry's hash covers its signature, so the follower could check nothing.
- *Show the ledger first and the entries later.* The lockouts would be fresh, but the stream of the order would not.
- *Pace the backlog for the thinnest link.* Authors now take turns at 80 places a round, about half of that link. Its
  last proposal waits some 30 s longer, having waited three days, and every node's traffic falls. We chose this.

That alone was not enough. Between two jumps the follower went back to pulling observed state, so the next certificate
came late. By then it had asked another neighbour, and threw the first answer away: five certificates and 22 s for one
jump. Now any answer that is owed counts, and observed state yields from the moment of asking.

| 480 real processes, one run each | Behind, p50 / worst | Own verdicts, worst | Backlog done |
|---|---|---|---|
| 01ad8e5 | 33 / 86 s | it made none | 112 s |
| The backlog paced, and more entries in flight | 35 / 65 s | 51 s | 141 s |
| Late certificates taken (about 312c326) | 23 / 34 s | 33 s | 144 s |

The last two had a shorter past and the same backlog. The lab now has every follower propose, and fails the run if it
waits over a minute for its verdict.

Neighbours also still pushed it their own events, an eighth of its link. In a story with 16 members and 64 kbit/s that
alone broke the minute, so a follower now says that it is one, and is sent none.

## When the guess fails

Among 18 liars and a run of faults, the outside check saw a follower stand still for up to 220 s. Its log had single fetches
of a ledger that lasted over 80 s. In the simulator, a ledger of 700 kB never arrived over 96 kbit/s in ten minutes:

- Once there is a newer certificate, only the neighbour that offered a ledger still has it, and its allowance for one asker is 3 kB/s.
- A piece that was slow was asked for again, and both copies then came down the same reliable stream.
- After a few seconds without a piece the follower started over, by when nearly every piece had changed.

We were sure that the allowance was the whole cause, and lifting it for followers alone changed nothing that we could see.
With all three mended (e2f4a1f) that ledger takes 152 s, where the link could do it in 57. One lying neighbour could also spoil each guess.
[A liar wastes only its turn](a-liar-wastes-only-its-turn.md) mends both.

## Where the line is

We had called a link thin if it could not bring one round a second. The outside check put 128 kbit/s in a fleet of 80,
just above that line. After a cut that vessel neither followed nor ever caught up. In the simulator the same happened at 64
members and even at 24, while 32, 40 and 48 did catch up: keeping up takes less than gaining, and how much less turns on the
load and on luck.

So the line is now two rounds a second, and a link above it but under 512 kbit/s follows once it has failed for a minute.
We did not extend that to every link. A wide one that is slow to catch up has met congestion, as when hundreds return
at once, and then the fleet needs its vote. Of eleven simulated pairs of size and rate, four were live within a minute of the
heal, and seven were following by 70 s and within 20 s of the order from then on.

## What it gives up

A follower never says `live`. That word needs proof that the order is recent, which a node gets by seeing something of its
own under a final head, and a follower sees no heads. Trusting the checkpoint's agreed time would do, but only if the
vessel's clock is right, and nothing else about `live` depends on a clock being right.

# A return at a thousand

> *Superseded* by [sums along a grid](sums-along-a-grid.md) and [one way to fetch](one-way-to-fetch.md).

## The problem

At 1,000 nodes we broke the promise of two minutes. Of 312 that came back from a cut, 95 were live after a minute, and
four took 123 to 138 s. At 480 the same return took about 32 s.

We suspected a loop of long citations: late events make citations long, which makes more events late. That loop is
real, and it was not the cause. The returning nodes were stuck before they had signed anything.

We put counters on every way that an event is sent, asked for or dropped, in a build that we did not keep. We made
no scale model, because a citation's bitmap, a packet's header and a round trip don't scale together. So the
simulated figures are of 1,000 nodes with full telemetry, cut for 35 s, one seed. The simulator showed the fault
well: 33 of the 312 were live after 65 s. Figures are for each node, and per second.

## Nobody had room to answer

With 688 of 1,000 left, few are to spare, so every event was [sent twice](losing-packets-and-neighbours.md). At 480
that is cheap. At 1,000 it filled the budget of those who stayed, who had no room for old rounds in five ticks out
of six. A returning node took in 250 to 320 events a second while the fleet made 400. It lost ground until the next
certificate, jumped, and lost ground again.

| In the cut, once it has settled | Events, kbit/s | Rounds in 5 s | Slowest to final in those 5 s |
|---|---|---|---|
| Twice | 783 | 3 | 8.7 s |
| Once | 441 | 3 | 7.9 s |

The second copy bought nothing, since it takes longer on the link than the repair that it saves. So a round that
takes over a quarter of a second of the link is *heavy*, and is sent once (9e89afb). On 2 Mbit/s that is over 650 members.

## It asked too slowly, and then too fast

A node that was behind asked for two rounds at a time, and one lost answer left its link idle for a round trip. Even at
480 it made 1.3 rounds a second against the fleet's 0.85. Now it also asks ahead, at the pace of its link (68724fc).
We got that wrong twice.

- It began with the rounds just after the cut, which its jump was about to throw away. They crowded out the
  certificates: 10 s after the heal, nobody had jumped. Now a neighbour with a certificate worth jumping to is asked
  for that alone, and serves it first (c3d2f0c, c6bc354).
- At the link's full rate, answers overflowed the downlinks and took live events with them. It asks for two thirds.

## It blamed its feeds for the past

Most of a returning node's neighbours are behind too, so by their word it was level. It then blamed a feed for every
old event that it fetched, 304 a second at 480, and came back distrusting its best neighbours.

Blame also fed congestion wherever there was some. Repair beats a feed whose link is full. The feed is blamed, the
route moves, and the new feed sends the author's last two events again. In a cold start of 1,000, 490 of the 675 events
that a node received in a second were ones that it had.

Now a node that is in the past blames nobody. Blame waits a round, and is dropped if the feed brings the event after
all. Events are sent again only to a subscriber that lost its feed, or sees a cut.

This is a trade. With 39 of 120 withholding, over three seeds, the p50 is 9.6, 10.1 and 10.4 s, against 9.2, 9.0
and 10.0 with blame at once (any commit before 68724fc). Where rounds are long, a liar can also be a round later than
before and go unblamed. On the [scale model](two-hops-by-design.md) of 480, the slowest proposal around a cut averaged
7.4 s over 36 seeds, 7.6 with blame at once, and 7.15 with events sent again to every new subscriber. The standard
error is 0.2 s. A first trial of 12 seeds had 7.7 against 7.1 for the old ways together, so the last may be a real loss
there. At 480 itself nearly every node has enough silent neighbours to see a cut, and then nothing has changed.

## Routes to the dead

Routes to those cut off counted upwards for 25 s, at 100 to 380 kbit/s. The
[hold-down](feeds-by-distance-vector.md) of 3 s ended before the slowest link had reported, and one surviving echo was
then taken up by everyone. At 12 s the echoes are gone after 5 s at 480, and after 20 s at 1,000. A real route of more
than four or five hops waits that long too.

## The last node

With all that, 993 real processes of 1,000 were live 40 s after the heal, **and one took 141 s**. Its machine was short
of CPU, so it was slow at first. But then it stayed ten rounds behind for a hundred seconds, which is no matter of speed.

Ten rounds is 20 s, and that was how long an event was kept until it could be read. Each live round was dropped just as
the node got to it, and had to be fetched. Now rounds ahead of the frontier are kept for a minute, answers have room of their
own, and a node that is catching up looks through its inbox less often (45b66a9). In the next run, on machines that
were shorter still of CPU, the last node was live after 48.5 s.

## Bids

That second run was the first with [bids](bids.md), in their first form. The p99 went from 11.7 s to 20.3 in the rejoin, and from
13.4 to 27.1 at the peak. The machines share the blame, and we can't say in what parts. But heads that everyone had cited
were taken after four to seven rounds in place of three, which only a bid's election explains. In a calm simulated fleet of 1,000
bids gain about 0.7 s. We gave that up: nobody bids where rounds are heavy (e15a03f). Their later form was not tried at this size.

## What we dropped

- **A filter that kept late events from steering repair** (e401bb9). With and without it, two simulated returns at 480
  had the same bytes and wants to within a few percent, so it is gone.
- **A plane for 1,000.** Order 29 fits 875 platforms, and with guests and drawn links takes about 38 links a node. That is
  over 1.5 times those at 250, where the limit is 1.3. We did not build it.
- **Shorter citations.** Not built. For some seconds after a return, an event still costs up to 190 bytes in place of 80.

## The result

`thousand-lost` on real processes, once at 01ad8e5 and three times at 2fba273. The earlier run had 17 machines and the
later ones 20, so the machine that is lost held 59 nodes then and 50 now.

| | Before | After |
|---|---|---|
| Last node live, s | 138 | 38, 37, 38 |
| p99 to final in the cut, s | 9.2 | 10.0, 9.0, 8.2 |
| in the rejoin | 8.8 | 10.8, 9.3, 9.0 |
| at the peak, with a machine lost | 17.0 | 12.0, 10.1, 10.1 |
| Mean kbit/s out in the worst phase | 1,314 | 1,067, 1,060, 1,053 |
| p99 age of an update in the rejoin, s | over 60 | 28, 23, 29 |

The rejoin's p99 is a little worse, perhaps because the return now falls inside that minute. The peak no longer has
a return in it. [Work on telemetry](fresh-on-a-full-uplink.md) shares in the last two rows.

At 480, simulated, half of those returning are live after 16 s, where it was 23, and the last after 27 s, where it
was 30. The cuts were 35 and 45 s long, against one of 40 s before.

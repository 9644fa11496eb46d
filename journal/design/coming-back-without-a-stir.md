# Coming back without a stir

> *Partly superseded.* For the return as it now is, see [back in ten seconds](back-in-ten-seconds.md).

## The problem

When 150 of 480 return, those who stayed must keep a p99 of 10 s. They usually had 6.5 to 7.5 s, but one real run
had 12.3 s, and we did not know why. After three days dark, the p99 at nodes other than the proposer was 18.8 s.

Unless stated, figures are simulated with telemetry at half load: 192 nodes on geo links of half the rate, 60 of
which return. They come from a throwaway program that also printed how each head was elected.

## The tail is close elections

Our first guess was that returning nodes used up their allowance of answers, and then could not repair. We counted
the refusals: none. The print-out of elections showed the real cause at once. In the worst of four seeds:

| Round | Its candidates in order of rank, each with how many of about 185 cited it | Rounds until its head |
|---|---|---|
| 32 | a returner 0, a stayer 160 | 3 |
| 33 | **a stayer 136**, a returner 12, a stayer 18, a stayer 183 | **8** |
| 36 | **a returner 71**, **a stayer 85**, a stayer 183 | 5 |

A candidate that nobody cites, or everybody, costs nothing. One that some cite costs from one round to five, and
holds up every head after it. That seed ordered nothing for 8.6 s. A member that has just returned makes such
elections in two ways: its own event is late, and it signs on a bare quorum, which may lack the candidate.

The second way became rare when [pacing](how-long-to-wait.md) began to ask whether an event would vote for the likely
heads. Of the seven close elections left in four seeds, six had a returner as the candidate. We tried two remedies,
each on four seeds against the same build without it:

| For 20 s after its return, a member sits out | Close elections with a returner as candidate | p50 s | Slowest s |
|---|---|---|---|
| Nothing | 6 | 4.9 5.3 5.0 4.9 | 6.9 7.4 7.1 8.2 |
| Rounds where it ranks high, the round before, and any where its vote would be poor (9fc1dad) | 1 | 5.3 5.4 5.4 5.5 | 7.4 7.7 8.9 8.2 |
| Nothing, on a later build | 2 | 4.9 5.2 5.1 4.8 | 8.9 7.7 7.8 6.7 |
| Only rounds where it ranks in the first five (7f77c5a) | 0 | 4.8 5.2 5.1 4.9 | 6.4 7.7 7.0 6.9 |

We were sure of the thorough rule, and it lost. We suppose that members who come and go make each round look
unfinished to the rest, who then wait out the grace. We kept the small rule. Its gain is modest and four seeds are
few, but it costs nothing that we can see. A member never sits out if the rest may not be a quorum, if an election
is dragging on, or after 3 s without a round.

The real run at 12.3 s kept no record of its elections, so this is the likeliest cause, and not a proven one.

## Two islands stayed two islands

After a cut, each node redialed the neighbours that it remembered losing. Nodes that have restarted, as an aged
fleet's have, remember none. Simulated at 480, a returner had 8 links to the 330 after 30 s, where a random graph
gives 16.5. The returners relayed to each other through full downlinks, and a tenth of them were still seven rounds
behind when nearly all called themselves live.

Now a node notes who has just become reachable, and dials them until they have their share of its links (60ddd75).
At 480 a returner had 15 such links after 10 s. At 192, one seed:

| | Links across | Last returner live, s | Slowest at a returner, s | Slowest at a stayer, s |
|---|---|---|---|---|
| Redial those remembered | 7 | 27 | 8.0 | 7.9 |
| Dial by share | 16 | 22 | 6.4 | 10.3 |

So it helps those who return. The stayers' 10.3 s came before either cure for close elections, and we did not look
into that one. A fleet that links by a plane mixes through its partners, and has no need of this.

## A screen reads every entry

A returner is live once it has jumped, but a stream of the order shows nothing new until the gap behind is closed.
Those entries were served last of all, just when no uplink had room. On 96 real processes a gap of 2,800 took about
20 s to close, and that alone made the p99 at other nodes 12 s while the stayers' was 4.6 s. What a client waits for is now
served ahead of observed state, within an eighth of the uplink. The lab also reports the stayers apart.

# Sums along a grid

**Problem.** Every member's event reached every member whole, with its own signature. That is linear in the fleet for each
node: most of 750 kbit/s at 480, and at 1,000 the rounds had to be slowed to fit the link, which took the p99 from 4.3 s to 8.8 s.
Nearly all of those events say the same thing: "I have seen everyone's last event."

**Choice.** Members who have seen the same sign the same *body*, and their signatures are added up. They sit in a grid. Each sends
its event along its row and its column, and every platform sends the *sum* of each of its lines across the other. A node gets every
event twice, in two hops, in about 2√n packets. The voting rule is untouched: a sum only says who signed what.

It cost more than we expected, and [the last section](#where-it-stands) has the figures. The design is lighter while members agree on what
they have seen. When they do not, a round is *rough*: hundreds of bodies, each of which must be sent and checked. Rough rounds were the whole difficulty.

## How long a relay waits

Simulated, 480 nodes on geo, decisions only, with a 10 ms tick and free signatures. A relay sends its line once all have come, or a *hold* after the last.

| | p99 s | Bodies in a round |
|---|---|---|
| Hold 0.12 of a round trip, and latecomers follow with the next round's sum (faf49e2) | 3.69 | 30 |
| The same, but latecomers are sent and cited at once | 3.88 | 233 |
| Hold 0.18 | 4.55 | |
| Hold 0.07 | 5.12 | |

Our first rule gave each member a fixed grace after the quorum. It swung between 100 and 250 bodies, since those who waited out the grace were
the next round's latecomers. Now a member signs as soon as both lines that could bring a missing event have reported.

## A pairing for each body: the simulator was wrong

With plain BLS (faf49e2) a check costs 1 ms, and 0.23 ms for each further body. We reckoned on 30 bodies. The simulator, whose signatures are free, agreed.

On 480 real processes, ten to a virtual core, that fleet never became wholly live, and the median decision took **20 s**. Its first rounds were rough, a
rough round took 110 ms of pairings on each node, that made nodes late, and so the next round was rough. With 150 cut off, the rest had processor
enough, and fell to 3.4 s. We had built a system with two stable states, and measured only the good one.

| Signature on an event | A further body costs | Why not |
|---|---|---|
| BLS | 0.23 ms: a hash to the curve and a Miller loop | The above |
| Synchronized aggregate, keys in G2 (d4afd47) | One multiplication, done in a batch | **Chosen.** Same keys, same 48 bytes |
| The same, keys in G1 | About a third of that | Not built. Signatures double, and unpacking them costs more than a smooth round saves |
| Half-aggregated Ed25519 | Nothing | It keeps 32 bytes for each signer: 15 kB a round at 480, twice over. [It lost under a fade](against-half-aggregation.md) (1cf1895) |

The synchronized scheme asks that a key sign once in each period, which is just what we ask of a member. Its price is that no sum may list a
member under two bodies, so evidence is now a few sums and not one. Certificates stay plain BLS, so that a phone can check them with a stock library.

## Patience

Cheaper checks alone leave the bad state stable, on links if not on processors. So a rough round lengthens the hold. Real processes, 480:

| | What happened |
|---|---|
| Up to 12 times | Recovered from every disturbance, but a rejoin took the p99 to 32 s |
| Twice the hold, and up to 12 times | Rounds of 3 s in clear weather, and no smoother |
| Up to 1.5 times | Fell into rough rounds with no fault at all, and stayed there |
| Up to 3 times | Chosen at first. [Later](what-keeps-a-round-rough.md) we found what was making rounds rough, and went down to twice |

We had guessed that a longer hold costs its own length. It costs three times that, since someone always loses a packet, and next round everyone waits for whoever waited.

Patience can't cover a member that is a second late. Such members *rest* instead, while there are votes to spare. So do those just back from a cut.

## Waking for every packet lost

A two-hop round seemed to call for reading the socket every 5 ms while a line came in (09cfb2b). Real processes, 480, one run each:

| The socket is read every | Cores a node | p50 s | p99 s |
|---|---|---|---|
| 5 ms | 0.067 | 4.7 | 10.8 |
| 15 ms | 0.061 | 4.1 | 6.1 |
| 40 ms, at ticks only | 0.048 | 3.8 | 5.2 |

The first row is of an earlier build, with more patience. With a core for each node the order might well be the reverse, but we can't measure that fleet, so the mechanism is gone.

## Forkers

A body cites its parents by their authors, so a fork makes it ambiguous. With a third forking, each node finds only some of them before it signs, and cites the
rest by whichever branch it got. What we tried, in order:

- Naming every parent of a misread body takes 15 kB a body at 480. Two-byte *prints* take 1 kB.
- Everyone accused at once, with 20 kB of evidence each, and filled the links. Accusers now speak in a public order.
- After 3 s without a quorum of the others, nodes cited known forkers, which made the next round slower still. They now wait for as long as the others have lately sufficed.
- A want that had merely waited long was answered with whole rounds' sums. Now only a false answer earns those.

None of that was enough on real processes. [Many forkers at once](many-forkers-at-once.md) has what was.

Seeds found three halts that no story had: holders on thin links were never asked, a forker's unreadable body hid its readable one, and a body
that was read between two ticks was never logged, so that a replay stopped there.

## Where it stands

Real processes at full load, as p99 seconds to final. The earlier figures are [of dde0e02](figures-before-sums.md), on other machines.
[What keeps a round rough](what-keeps-a-round-rough.md) is the work between the first sums and these.

| | Every event whole | Sums (bb6666a) | Goal |
|---|---|---|---|
| 480 nodes | 4.3 | 3.9 | 3.6 |
| 1,000 nodes | 8.8 | 5.1 | 4.5 |
| After 150 are cut off | 5.6 to 7.9 | 6.0 to 8.2 | 6 |
| While they rejoin | 5.2 to 5.4 | 5.6 to 6.7 | |
| 159 forking | stalled | 14 and 21 | 20 |
| 159 forging | not run | 77 | 20 |
| 480 on leo | 3.2 | 15.9, and 4.5 at 42ba64c | 1.5 |
| kbit/s with decisions alone | 400 | 265 | 250 |
| Cores | 0.04 | 0.046 | 0.06 |

Run in turn on one 32-core machine, `scripts/bench 480` gave 5.97, 6.54 and 6.25 s with whole events, and 10.01, 6.30 and 6.43 s with sums.

So sums win at scale and in bytes, gain a tenth in a calm at 480, and **lose in a rejoin and on leo**. We had tuned only on geo. On leo the rounds came as fast as
the link allowed, the relay's hold was shorter than a tick, and the processors filled. A large fleet now takes a round trip to be at least 28 ms for each member of a line.

The scheme's two equations are put together from `blst`'s operations in `fleet/src/bls.rs`, since no library offers it. We had meant to write none ourselves.
No cryptographer has reviewed them.

# The node on the rule of lists: epochs, freshness and clearance

The rule came with a list of duties that its model only argued. This is how the node does them, and what broke when it first did.
All figures are simulated, on geostationary links.

## An epoch lasts until its certificate

The old node began a new DAG at the closing head. Now the ledger moves on there, and the view only with the certificate. The alternative was two live
views, with gossip and fences for both, and it was not built.

**What broke.** `Agreement::head` at first stayed in the old epoch too. A forged checkpoint at round 1,200 of an epoch that the node had seen close was then *ahead* of it,
and two stories of refounding accepted one. `head` is now round 0 of the ledger's epoch, as it always was, and only the roll call goes by the view's.

Links still follow the ledger's roster, so a removed member is hung up on at the closing head. To wait for the certificate would have let it hear one more round,
and a node that lacks the next rules might never have been told so.

## A proof no longer waits for a head

A voter's beat proves it current if a list names it, and anyone's marker does if a quorum cites it. A marker now goes to the whole fleet, where it used to go to three neighbours.
So a voter draws one only for a read in an idle fleet, after its beats have gone unlisted, or in slow rounds. In an idle fleet of 7 or 24, a plain read takes 1.1 to 1.8 s.

**Slow rounds.** With rounds of 8 s, of 1,260 looks at seven nodes:

| | Live |
|---|---|
| Markers every 2 s, since a beat takes three rounds and a marker two | 0 |
| And a recount asks for the likelier answer | 587 |
| And a recount that a quorum of row 2 is against holds up no proof | Over 630, which the test asks for |

Our first guess was that markers just missed each list. They did not: the proof was there at 18 s, and waited for the order. Once a list is over five seconds older than a proposal,
every winner missed a deadline, and a miss took two more rounds. Raising those five seconds to ten would have hidden that until rounds took 3 s, and loosened a promise, so it was not done.
We take what was left at 587 to be expiries that fell between an author's clock and its voters'. Every first count ended in row 2.

In slow rounds a fleet draws at most 20 such markers a second between all its members. So at 480 they do little, and by our reckoning no node is live once rounds take over about 8 s.
`proof_wait` is for that: the proof holds however long it takes.

**Live too soon.** A node was now live three or four rounds before its first head. `doctor` then found a new fleet's clock 57 years fast, and a node that had restarted in a stall refused releases.

| Tried | Result |
|---|---|
| 503 while the round's median is 25 s past agreed time, as before | For ever, in slow rounds, since agreed time now lags by some six of them |
| Date by that median (3e31bf46) | One drawn seed in 250 dated a request ahead |
| **A start's first proof waits until agreed time is within 25 s of the earliest such median** | Neither, and the 503 is gone |

A marker's clearance waits with it. When it did not, a lost disk stopped being suspect before it was live, and took a proposal.

## Roll calls

An answer now has a round for each of five lanes. But an objection is only outvoted, and nobody fetches a bid that has lost. So a neighbour that hears a call shows the caller its own newest
signatures. Without that, a disk that has lost only a bid is never found out.

Sums of rules 5 look like beats. A node can't always know the first epoch of rules 6 when it starts, so it does not rely on its first fences. It ignores its own signatures from any epoch of older rules.

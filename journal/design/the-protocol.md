# The protocol: a layered DAG, and one head a round

> *Partly superseded.* The voting rule stands. How events and attestations travel is now [sums along a grid](sums-along-a-grid.md).

## The problem

480 members must agree on one order over links with a 600 ms round trip and 2 Mbit/s each way, with no
leader, while 150 of them may be dark. A quorum is 321 signatures. Those alone are 20 kB, so whatever
the protocol, a node can afford to hear from the whole fleet about once a second. The question is how
few such hearings a decision needs.

## The options

The first four figures are from our first sketch, a model that we made before any of this code. It had no signatures, disks or
liars. We did not build them.

| Protocol | What rules it in or out at 480 |
|---|---|
| Hashgraph, two parents an event | A round takes 10 s, and finality 31 s or more. |
| AlephBFT | Sends to every member and fills the link. [We measured it](against-aleph-bft.md). |
| Mysticeti as published | Cites parents by hash: 7 MB a round. It also waits for a leader. |
| A layered DAG with citations by author | p50 6.7 s, p99 7.7-9.6 s. |
| Deciding every slot, as hashgraph does | See below. |
| A vote in two rounds | Needs five sixths of the weight to be present, and 330 of 480 is less. |

We took the layered DAG. From Mysticeti it has uncertified events and the vote at r+1 and r+2; from
Aleph, a ranking of candidates in place of a leader; from Plumtree, one feed for each author.

**Deciding every slot** would let a proposal be final three rounds after its author's event, with no
head in between. But nothing can be ordered while any earlier slot is open. In the simulator about one
best candidate in a hundred is elected late, even though it is relayed with special care. With 480
ordinary slots a round, nearly every round would have a late one. We did not build it. We got most of
its gain another way: [candidates carry the proposals](candidates-carry-the-proposals.md).

## Where we departed from our first sketch

- **A head orders its ancestors from two rounds below the previous head**, and not "those not yet
  ordered". An event may be ordered several times, and the ledger skips what it has judged. In return a
  checkpoint needs no set of ordered events and no floor hashes: a height and a ledger are enough.
- **Round 0 has no head.** Its events have no parents, so it would have no agreed time.
- **Attestations are separate signatures that ride in events**, a sixth of the members in each round
  until a third has spoken. Most members never attest, and a certificate holds no events.
- **A marker goes only to neighbours**, who carry it. It needs no signature and no gossip.
- **The floor rises as soon as a certificate is held.** Our first plan kept it one checkpoint back, to
  serve laggards. Writing [the safety argument](../../docs/design/safety.md) showed that a liar could then build
  on a false floor event that only pruned nodes accept, and stall the rest. Old rounds are still
  served, but nothing is checked against them.

## A test that could not fail

We broke the rule on purpose to try the tests. Changing the vote at r+4 failed both a drawing and the
random DAGs. Letting an open slot take the first later head *known* failed nothing: 400 random forked
DAGs never produced the case. It now has a drawing of its own, which fails under that change.

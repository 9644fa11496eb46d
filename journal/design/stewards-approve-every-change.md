# Stewards approve every change of roster

## May a member change its own key or address?

Neither adds weight, so at first we meant to let a member sign them itself. Two things spoke against it. A thief
could rotate the owner out. And every change ends an epoch, which costs the whole fleet. On real processes with
emulated satellite links and full load (`scenarios/membership.toml`, one run each), seconds to final at the proposer:

| p50 / p99 | Steady | 3 removed | 3 readmitted | Then none to spare |
|---|---|---|---|---|
| 60 nodes | 4.0 / 4.7 | 3.9 / 5.5 | 3.9 / 8.1 | 5.3 / 7.9 |
| 120 nodes, on an overloaded machine (links lagged 52 ms, so the lab calls it invalid) | 4.5 / 5.2 | 4.5 / 8.0 | 4.7 / 8.1 | 7.1 / 10.0 |

Each change also adds 23 kB to every later proof at 480 members. Even at one change a day each, a third of 1,000
could end an epoch every four minutes, for ever. So all changes go one way, and there is no rate limit to tune.

## Replays

A counter in the ledger would be smallest, but stewards who sign offline could then have only one motion under
way. A motion names the time at which it lapses, and the ledger remembers it until then. A refused motion is
used up too. Otherwise stewards would take it for dead, and a liar could bring it back once it would pass.

## A change must not strand the fleet

One head may move a third of the weight. That turned out not to be enough. Thinking through the smallest fleets
gave three more ways to strand one:

- The old roster's attestations to its last checkpoint ride in the new epoch's events, staggered over six
  rounds. If the new epoch needs its newcomer for a quorum, there is only round 0, and so no certificate for the
  newcomer to join by. Now everyone attests in round 0, and a test grows a fleet from one node.
- A lone voter that rotates its key leaves nobody who can attest. It is refused.
- Without a platform that keeps its key, vessels have nobody to dial. That is refused too.

## A node can't count on seeing its own rotation

The obvious design switches keys when the node's own ledger says so. But peers that see the change first hang up
on the old key, and a readmitted node was shut out long before. So a node with a next key knocks with it, as a
newcomer would, and switches when a certified roster names it. Joining, rotating and readmitting are one mechanism.

Proposals still pending under the old key could have been accepted for a while. But a thief with that key could
then use up the owner's sequence numbers, and silence its new proposals. So an id does not cover the signature,
the old key counts for nothing at once, and the owner signs its pending proposals again under the same ids.

The first run on real processes found one fault: a removed node, with no neighbours left, went on calling itself
live until its evidence aged out. A node with no neighbours is now never live, unless it is a quorum by itself.

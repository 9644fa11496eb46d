# Ask the author

## The problem

Release 0.3.0 had four wrong answers with one cause. A reader took silence about an author for proof that the author had written nothing.

| Wrong answer | How we knew |
|---|---|
| A dead bridge's values stayed good at a node whose neighbours passed on votes and dropped the rest. | An expected failure in the simulator |
| First reads after a start passed for whole on the word of liars alone. | An expected failure among 22 simulated replicas |
| Behind three hosts with interests, current readings stayed `delayed` for good. Hosts passed "I am still fetching" along, and nothing that ended it could be relied on. | Real processes, in three runs of four |
| A reading from a fast clock looked fresh to a reader that started at its date. | An expected failure among two simulated replicas |

Neighbours can't settle any of these, because they may be behind or may lie. Only the author can.

## Options

Costs marked *reckoned* were not built.

| Option | Cost | Verdict |
|---|---|---|
| Every quiet platform pushes a sign of life every 30 s | Reckoned: 16 signatures a second and some 25 kbit/s at each of 480 nodes, whether or not anybody reads | No. It grows with the fleet, and proves nothing about updates other than the list of sessions. |
| Heartbeats as batches | The same, and digests would never settle | No |
| Put the end of each session in the order | A flapping device would load the order that lockouts wait in. | No |
| Signed claims from a third of the weight at each start | Reckoned: 3 MB a start | No. It mends only the second row. |
| A new kind of message that asks the author | As below | No. Relays that run 0.3.0 would drop it, and silence would not tell an old author from a withheld one. |
| **Ask the author by a reserved question about history, only when something depends on the answer** | As below | Chosen |

Questions about history already travel to their author, and come back signed together with a random id. Relays treat the answer as opaque bytes, so 0.3.0 passes it on.
An author that runs 0.3.0 signs an empty page, which proves that it has no head to give. No relay can forge that, so the fallback is no way round the rule. No format of the wire changed.

A snapshot that arrives dated a moment ago counts as proof too, so busy authors are never asked again.

## What it costs

These are bytes of messages, summed over every hop, among 60 simulated replicas with 12 neighbours each, every one with a bridge
(`heads_are_asked_for_only_of_quiet_authors_that_are_read`).

| Load | Bytes |
|---|---|
| The start of the whole fleet, for each node | 15,000 |
| A minute in which nobody reads | 0 |
| A minute in which one node reads one quiet member, three hops away | 1,263 |
| A minute in which one node reads all 59 quiet members | 45,539 |
| The same while each member writes every 3 s | 0 |

By proportion, a start among 480 quiet members costs a node some 120 kB, with 480 signatures to check. Members that are writing need not be asked.
A client that reads every member of such a fleet without a pause costs its node 24 checks a second, and the relays that much forwarding. Neither was measured at 480.

The first read of an author after a start or a cut waits one round trip, and at most 3 s. So does a read of a quiet bridge that nobody has read for two minutes.
A read with `stale=true` must answer at once, and would show that bridge's values as stale. So where at most 16 other members have bridges, a node renews their proofs unread, at under one signature a second.
A member that never answers stays in `incomplete` at nodes that have started, and a member that signs a head and withholds it has its own values marked `delayed`.

## What failed

- **Heads in the class of pushes.** We first sent them ahead of pushes, so that a full link could not starve them. A relay whose uplink decisions had filled then passed on
  132 heads at a start in place of its own updates, which became 4 s late. A thin link that was up for 8 s at a time no longer came round to every author. Two existing tests caught this. Heads now go in history's class.
- **Repeating a question after three round trips.** An author three hops away needs longer. Each question was then repeated to three neighbours, and one quiet author cost 2,782 bytes a minute.
- **Blaming the hint alone for the chain of hosts.** Played in simulation, that chain showed a second fault. Two nodes beyond the routes had each chosen the other as the feed. They passed a change
  of pace back and forth, and each new subscription began the feed's turn again, so neither ever tried another neighbour. A turn now counts from when the feed was chosen.
- **Believing every head.** A review found that an author on a new disk signs an empty head, which a reader holds trivially. The reader then took an honest neighbour's claim for refuted. A head that says that its author is recovering mends this, but [it was reverted](../bugs/in-0.3.0/three-stories-with-no-slack.md), and the fault is open.
- **Making every read wait.** A read with `stale=true` is promised to answer at once, and a new stream that waited for a head missed what was written meanwhile. Neither waits now.
- **Deleting the hint.** A vessel that returns behind a slow host has no reason to ask anything. So `Fetching` stays, but it now only prompts a question, and a liar gains nothing by it.

Two tests turned out to rest on chance, which the new questions redrew. In one, a node had to probe two particular neighbours out of eight within 15 s. A node now gives a third of its probes to
neighbours that were silent at its start. The other, `rounds_that_come_while_a_ledger_is_fetched_are_not_fetched_after_it`, failed on one commit of this work and passed on a later one. Its cause was not traced.

The change removed 263 lines that ship and added about 1,050. The signs of life still name the date of the last list of sessions. They end a dead bridge's values some seconds sooner, and readers and authors that run 0.3.0 have nothing else.

## The limit that is left

A node now logs each fast clock that it sees, so a restart forgets nothing. A head tells the author's time, and tells of batches that the author dated before its clock stepped back.
So a reader with a new disk, or one that was cut off, learns of a fast clock too. That needs the author to answer. Take a reader that starts on a new disk at 12:05:10:

| | First history | Second history |
|---|---|---|
| The author's clock | Right | Five minutes ahead |
| It signs a reading that is dated 12:05:00, with an age limit of 60 s | At 12:05:00 | At 12:00:00 |
| It goes dark | At 12:05:01 | At 12:00:01 |
| A neighbour that was itself down meanwhile hands the reader | The snapshot | The same bytes |

The reading is 10 s old in the first history, and 310 s old in the second. Calling it stale in both would turn every dark member's readings stale before their limits, which
is what an age limit is there to decide. A bridge's readings are stale in both, because their session is not heard. The same holds for an author that never saw its own clock step back, because it was down.

Three other cases rest on clocks or on silence:

- An author that has lost its disk signs a snapshot as it starts, and that date counts as proof. Neighbours that all lie could still hold back the lost disk's updates until the author has absorbed them.
- A snapshot's date counts as proof. Neighbours that all lie could hold an author's snapshots back by just as long as that author's clock is ahead.
- Liars that hide a member altogether make it look dark. It is then not listed as `incomplete`, once a quorum has answered, and the status shows it as dark.

# The muster, by what each signer had seen

## The problem

Independent testers made release 0.4.0 say "All 7 are accounted for" when nobody had been seen, in a dozen ways. A revocation did it, and so did a stall, a drill in a cut, an empty disk and a setting of the time.
[The first design](muster.md) let a hash decide whether a sighting followed its roll call, and dates decide everything else. Each patch to the dates had added a mechanism: spans, datings, bounds and a join of 30 minutes. All of it lay in the HTTP layer, where no drawn story could reach it.

## The rule

A person is accounted for only if an answer provably follows each open roll call, their last lock or dispatch, and every taking back. The proof is always a hash that the signer could not have known earlier.
`Known::everyone`, in `crates/protocol/muster`, is the one function that applies the rule.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Where does a sighting say what it follows? | In a note beside it, whose digest is the last of its `answers`. | A new field: commands and nodes of 0.4.0 refuse unknown fields. An unsigned note: a captured node could move an old sighting past a lock. Ordering sightings: nothing is ordered in a stall. |
| Which hash names a position? | The root of the order, which every ledger has. | The entry's hash: a node that began from a checkpoint may lack the entry, and could then draft nothing. |
| How does a flood of takings back fit? | The last of each *stream*, which is one start of one node, is named by a hash that takes in its turn. | A version vector alone: a liar names turns that are yet to come. Places do go by such a vector, and two sightings that name each other both stand. |
| Who keeps the note until the signature comes? | The node, in memory. After a restart it works the note out again, from the position that opens the digest. | The client: old clients send back only the declaration. |
| Must one answer follow everything? | No. If each event has some later answer, the last answer in true time follows them all. So whatever does not fit one note is named by signing again. | One answer: a flood could then keep a person missing for good. |
| What makes an end permanent? | The roll call's own node closes it, once it is live with a sound end. It could delete the roll call anyway, so this takes no new trust, and it works under rules 8. | Believing the position that an end names: a thief with a captured node could end any roll call. An ordered decision: it needs rules 9, and adds only the case in which the roll call's node is away. |
| A roll call whose end has stopped counting? | It gets a new key, so only later sightings answer it. | "It accounts for nobody": the fire's count could then never reach zero. |
| Two signatures of one draft? | The first stays. | The seal in the key: readers of 0.4.0 would pass over the declaration. |
| A sighting of 0.4.0? | It follows what its roll call followed, and no more. Its date ranks only its place. | Its date with a margin: a stall or a setting of the time exceeds any margin. |
| Room for acknowledgements? | The heaviest signer's oldest give way. | Refusing: a controller who had answered a storm could not answer the next alarm. |

These were compared by reasoning, and only the chosen design was built.

## The oracle

`tests/muster/drawn.rs` draws stories of 120 steps among four nodes: partial deliveries, stalls, lost disks, gaps in the archive, ended keys, wrong clocks, settings of the time, refoundings, late signatures, a node of 0.4.0 and forged notes.
It judges each count in true time, by all that ever reached the reader, so a deletion that accounts for somebody fails too. Each story ends healthy, and one sighting must then account for everyone at every node.
A second test tells each story under two sets of clocks, and demands the same counts. A third runs the oracle on the count of 0.4.0, rewritten in 40 lines, and finds all five kinds of fault within 300 stories.

The stories use the crate's real drafting, deleting and counting, over an outline of the ledger and of observed state. The reading of real entries and signatures is tested on real processes, in `tests/cases/muster_*.py`.

## Cost

Five real processes with 3,000 people in a roll call, each signing for themself at one node, on a machine with a load of over 100. Times are that node's processor time, from one run each. The builds differ, so the ratio overstates the cost.

| | 0.4.0, a release build | This design, a debug build |
|---|---|---|
| One of the last 300 answers, drafted and saved | 10 ms | 32 ms |
| The console's 200 rows | 8 ms | 18 ms |
| Keys and values of one answer | | 727 bytes, of which the note is 233 |

Most of that time goes to reading every held declaration again, to see whether it has changed or gone. A note of what changed in observed state since the last read would remove that.

## What failed

- Takings back were at first deleted only while no roll call was open. A simulated year of daily drills left 103 sightings of one person, since one node signed only during roll calls. A taking back that a later one repeats now goes at any time.
- That deletion spared the takings back that answers named, and not those that a draft named. About one fresh story in 3,500 then needed a second sighting at its healthy end. A taking back now stays for as long as an earlier one of its stream does.
- A taking back that was a month old, and that a sound sighting had replaced, was deleted while its node knew of no roll call. One fresh story in 20,000 then accounted for a person wrongly. Each node now keeps its last taking back of each person for good.
- A sighting whose note had been forged was read as one of 0.4.0. With over seven roll calls open, dates chose which of them it answered, and one story showed a count that differed with the clocks. Such a sighting now answers nothing.
- The first case for a muster just after a cut passed on 0.4.0, on loopback and by satellite alike. It fails there only once the reader's link is thin.
- Sightings that do not name each other were at first ranked by date alone. A taking back from an empty disk is dated 1970, so the row said `v001` of a person who was unaccounted for. A taking back now comes first.

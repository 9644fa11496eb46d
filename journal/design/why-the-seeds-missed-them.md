# Why 248,000 seeds and twenty liars missed them, and a search that does better

**The problem.** A review of dde0e02 broke the promises in fourteen ways, with far less than a third of the
weight. By then 248,000 seeds had run, most with liars in them, and none had broken a rule of safety. We had
read that as evidence. For these faults it was none, because no seed could have reached them.

| What the seeds could not do | What it hid |
|---|---|
| **Use an old key.** A rotated key was thrown away, and liars were kept under a third of *every* roster. | A wiped node that believed a false ledger from the founders. A retired key that erased what the new one had saved. |
| **Lie together.** Each liar played one character alone, with no view of the others. | One liar's late fork, hidden under another's second event, which halted the fleet. |
| **Tell the truth at a bad moment.** Characters forged, dropped and flooded. None sent a genuine message where an honest node would have sent another. | A true succession that wedged a returning node. A refused motion, proposed again. |
| **Reach a limit.** A seed lasts a minute or two, with a handful of restarts and a few hundred updates. | Unsigned proposals that drop real ones, but only after their author has started over thirty times. Full key tables and disks. |
| **Write what plants write.** Seeds wrote each node's own registers and one counter. | Every fault of shared sets, and the alarm storm. |
| **Be large, or spend CPU.** Fleets had at most 24 members, and computing takes no time. | Eighty forkers at once. Telemetry that delayed lockouts. |
| **See the program.** The simulator has no HTTP, no files and no history. | Connections held without a token, the symlink, retention. |

The liars had one cause in common: we wrote each to attack a defence that we had thought of. More seeds then
only varied the timing of those twenty ideas. The number of seeds measured our patience, not our coverage.
The check also asked too little: no seed demanded that a fork which honest nodes held was ever proven.

## What we built

A coalition that nobody scripts (`crates/sim/src/adversary`, [described here](../../docs/contributing/simulator.md#the-adversary)).
Seeds now also have fades, a shared set and keys written once.

| How to make lies | Verdict |
|---|---|
| Mutate bytes | Had already, as the `garbage` liar and the fuzzers. It can't sign, or move a field between messages. |
| A mutator for each message type | Not built. The wire was rewritten three times while the adversary was being made. |
| **Rules over serde's tree of any message** | Chosen. The rules came through all three rewrites unchanged, but for opening one envelope. Only signing knows types. |
| A `Crypto` that believes everything, so that captured nodes sign any lie they are fed | Not built. It would put a switch that turns off verification into a crate that ships. |
| **Twins of real nodes** | Chosen too. With retired keys they write a whole false history, certificates and all, and no line of the adversary knows what a ledger is. |

## What it finds

We ran it on the code of c112cc1, which still has all the faults. Each row is one search, simulated.

| Version | Plans | Breaches, all of them the false ledger |
|---|---|---|
| Rules and twins, steered by new states | 640 | 1, within 160 plans |
| The same, from another seed | not counted | at least 1, within 32 |
| With forged lines of events | over 2,700 | at least 1, within 2,720 |
| With borrowed parts, and plans aimed at openings | over 6,900 | 5, the first within 384 |
| With each opening's edits tried shallowest first (the one that we kept) | over 8,200 | 3, the first within 1,728 |

**It found one of the five that we hoped for.** The goal was four.

| Fault | Unaided | With a plan written by hand |
|---|---|---|
| A false ledger from old keys | Yes, and shrunk to two moves: a host loses its disk, and twins answer it. It uses three retired keys where the review used two captured founders. | |
| Two liars halt the fleet | No | A stall past 120 s in 1 seed of 12. |
| A true succession wedges a node | No | A stall past 120 s in 1 seed of 16. |
| Unsigned proposals drop saved ones | No | No, in 44 seeds. |
| A retired key erases the new key's state | No | Not tried. It needs a list padded with thousands of *different* elements, and the adversary only repeats one. |

So two of the misses are within its moves, and the search is too weak or too short: each needs three or four
moves to line up, and nothing rewards the first two. Even this flatters it. We knew the faults while choosing
the moves, and added borrowed parts because the wedge could not be expressed without them.

**Wrong guesses.** We expected steering to help, and have no sign that it does: the false ledger came sooner in
the plainest version, since aimed plans take half the turns and use no twins. The searches are too few to be sure, and we have
not compared `--blind`. The first version also signed every certificate in an altered message again, which
turned genuine ones into forgeries and so hid any fault that needs a true one.

**On the new code** it did better than on the old, perhaps because that code was hours old. In its first 2,000 plans or so:

- Relays passed on a member's body whatever its size. The plan that showed it sent more than a real transport
  takes, which the adversary no longer can, but the missing limit was real.
- A retired key got its honest member expelled. The threat model concedes this, so such runs are now excused.
- After a cut and a step in delay, a node took its clear link for one of 80 kbit/s, followed for a minute and a
  half, and sometimes missed the promised two minutes. That needed no liar at all.

**The seeds still earn their keep.** With fades and the wider workload, 2,000 fresh ones with liars on 30ea8dd broke no rule of
safety, and three did not settle. In one the fleet halted for good after a power cut, because a body had entered the DAG without
being logged. In one a node far behind on a removed member fetched the same unvouched deltas for ever; that is mended, and is now
a story with no liar in it. In the third (901232) a node trailed a flooder's state until a minute after the flood had ended.

# A coalition that walks out

**The problem.** [The first search](why-the-seeds-missed-them.md) found one of five known faults. Two it could express and never
drew, because each needs three or four moves to line up. Two it could not express at all.

## What changed

| Change | Why | Did we have a fault in mind? |
|---|---|---|
| A fresh plan takes one to four *sorts* of move, and most moves begin and end on a grid of six moments | Moves of every sort hide one another, and moves with free times seldom meet | No |
| **Desertion**: replay a run up to a rare moment, and switch the coalition off there | Most halts are healed by the liars' own votes. They last only if the liars leave just then | Yes, both halts |
| Situations include being down, being far behind, and a fleet that needs the coalition for its quorum | That is how near a halt is | Yes, both halts |
| A motion is drawn until it changes the roster | Many changed nothing, and so ended no epoch | No |
| A forged line is shown to an audience, with no fork of its own | Forks then come of any two lines, or of a line and a real node. It is less code, and says more | Yes, the hidden fork |
| **A doctored disk** | A lie about telemetry is a claim, a manifest, pages and a vouch that must all agree. A real node that finds it on its disk sends them all | Yes, the retired key. The alterations are blind |
| An old fleet, and an idle one | Bounded memories have filled. A lie does not go out of date | Yes, the forged proposal and the retired key |

No move is an attack by itself, and the search is told nothing of which bug is in. But we knew the five while we chose the moves,
and we checked with plans written by hand that each could be expressed. So this shows that the search can reach such faults. It
does not measure how many unknown ones it would find.

## What it finds

Each fault was put back alone, as a bug of `tests/planted`, and searched for from seed 11, which we had not tuned on. All is
simulated. Plans are played 32 at a time, and one takes about a second of a core. Each breach of seed 11 passes without its bug.

| Fault | Planted as | Found within | Other searches | How |
|---|---|---|---|---|
| A false ledger from old keys | `roster_lost_with_the_disk` | 96 plans | 512 on an earlier version. Not in about 400 from seed 12 | A host loses its disk, and twins on three retired keys answer it |
| A retired key erases its successor's state | `retired_key_names_its_successors_streams` | 320 | Not in 640 on an earlier version, nor in about 400 from seed 12 | A doctored snapshot names the new key's stream, while its author is down |
| Two liars halt the fleet | `only_a_slots_first_body_served` | 192 | None run | A line by two liars, shown to one host |
| A true succession wedges a node | `closing_certificate_refused` | 32 | None run | A host is held apart over a change of roster, and the liar falls silent |
| Unsigned proposals drop saved ones | see below | **Missed** | | |

Two of these flatter it. Successions are now always fetched by themselves, so the wedge needs less of a liar than it did. And the retired
key's bug is the bare rule about streams, which needs no padding to thousands of starts.

**The miss.** The planted `forgery_drops_the_real_proposal` falls within 32 plans, but we do not count that. It drops whatever is ordered
under an origin, and the breaches had no forgery in them. We also planted the fault as it was: the forgery must be dated before all that
the ledger remembers of its victim, name a proposal that is pending, and be ordered first. The right plan, written by hand, hit that in
1 run of 34, and about 400 searched plans never did. Nothing tells the search that it has two of the three.

**With no bug planted** it made a real breach on 3d16434 (`adversary 21`, within 288 plans). After a liar had
brought in doctored snapshots, a newcomer's digest still differed from its peers' 120 s after the liars had gone, and it said that it
had caught up. Both held the same cells of each author, but the newcomer lacked one branch. It had noted the mark of a branch that it
held as useless, and so left that out of each peer's marks. The branch then passed for one that the peer lacked, and that could supersede
the missing one. A held branch's mark is now always kept (`observed/src/replica/claims.rs`). No decision was touched.

## What went wrong

- **The first breach was the checker's.** A thief grafted a member's new pages into a snapshot under its old key, and so doubled a
  counter. The [threat model](../../docs/design/threat-model.md) concedes that. Such a member's batches are now checked by a register each,
  where the old key has no say. That can't see a batch applied twice.
- **An honest member was expelled**, because the old fleet's past and one plan had the same seed, and so one start's id was drawn twice.
- **A search took 105 GB.** We believe that it padded a padded list. Padding is now bounded by a message's size, and it has not recurred.
- We expected desertion to find the halts. It made at least one breach, but none of those in the table. We
  have not compared `--blind`, so the gain may be all in how fresh plans are drawn.

## Two pinned seeds that held nothing

Seeds 23021340 and 505422755 had been kept as tests. With their fixes taken out, both passed: the first no longer even drew a twin. A seed
is a story only on its own commit. They are now stories that fail without the fixes, in `sim/tests/hidden_ending.rs` and
`sim/tests/stories/disks.rs`.

## One model of the lockout rules

The simulator and the lab each had their own, and the lab's knew six decisions of ten. Both now use `crates/checker`, which has tests
of its own. Their checks of one order stay apart: each is a few lines over different evidence, entries in memory or answers that may
have been lost, and a shared one would have been longer than both.

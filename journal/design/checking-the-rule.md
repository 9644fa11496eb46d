# Model-checking a rule that spans a dozen rounds

**The problem.** The voting rule had passed millions of random DAGs, and that is no proof. But its
one subtle step, an open slot settled by a later head, needs about ten rounds to show itself. Four
members have five choices of parents for each event, so there are over 10^30 DAGs of twelve rounds
before anyone forks. We did not try to list them.

**What we did instead.** We cut the rule where [the written argument](../../docs/design/safety.md) cuts it,
and gave each part a Stateright model that keeps only what the next round can observe.

| Model | What it forgets | States | Rounds covered |
|---|---|---|---|
| One slot, 4 members, 1 forker | Who cited whom. A round is the set of votes that can be cast on it. | 981 | any number |
| the same, 7 and 2 | | 6,883 | any number |
| the same, 13 and 4 | | 673,599 | any number |
| Heads, 7 slots in a round | The votes. It walks *down* the DAG, holding four rounds and each node's arbiter. | 2,956,647 | any number |
| Restart, 7 members, 2 forkers | All but whether each event came before or after the marker | 17,768,318 | 4 |

Forkers don't choose: they sign every event that they could, which covers every choice. The tests
take about a second, and the whole table, with every weighting of six members, 139 s on a busy machine.

**It found nothing in the rule**, and it found all seven flaws that we planted. The most telling is
a quorum one short in a fleet of seven: it passes with no forker, and fails with one.

**The cost.** The models are of the rule and not of the code, and they are joined by hand: `Heads`
assumes what `Slot` shows. They say nothing of epochs or pruning, for which see below.

**Writing the argument found more than checking it did.** None of these breaks the rule as stated,
and each would have been a bug in the code.

- A node takes its floor round on signatures alone, so a liar can plant an event there that unpruned
  nodes refuse, along with every honest event above it. Certificates must travel outside events.
- A head in round 0 has no parents to take the time from. Its own timestamp would have let one liar
  push agreed time years ahead, for good. Round 0 now has no head.
- Skipping a payload that was "already ordered" would make a node that resumed from a checkpoint differ
  from one that didn't. Every head hands over all that it reaches.

## Epochs and floors: bound the adversary, keep the code

**Why not a fourth abstraction.** §5 and §6 are about which *events* a head reaches, and which DAG a
node is in. A model that forgets who cited whom would have to assume both. And their mistakes are
mistakes of code: an index by arrival, a floor in place of a head. So `Epochs` runs the production `Dag`
and `Heads` on whole DAGs. What it bounds is the adversary, who may depart from a calm run only a few
times in 20 rounds: show one member the other branch, cut it off, let one member read ahead, have some
prune or jump, or plant an event in the floor. Every placing of those moves is tried.

| Weights before and after, the forker's last | Moves | States | Found |
|---|---|---|---|
| 1 1 1 1, then 3 1 1 2 | 3 | 3,363,247 | nothing |
| 1 1 1 1, then 1 1 1 0 | 3 | 2,837,245 | nothing |
| 3 1 1 2, then 1 1 1 1 | 3 | 3,714,600 | nothing |

That took under 13 minutes of CPU. The tests allow two moves, take 10 to 15 s, and find all seven
flaws that they plant.

**Our first version passed, and showed little.** It had 15 rounds, with the change carried from round 4.
No member ever took a head after jumping into the second epoch, or above a planted event: the epoch was
over first. We knew only because the model also lists what *must* happen in some run.

**Then we broke the production code**, one line at a time, and ran the two-move test.

| Change to `order` | Found |
|---|---|
| A head reaches down to the node's own floor | yes |
| Variants are handed over in order of arrival | yes |
| A head's ancestors are the variants that came first | yes |
| A citation votes for the variant that came first | yes |
| An old epoch's events are taken | yes |
| The quorum is one short | yes |
| An unsettled round is stepped over | yes |
| "Any parent" at r+4 | **no** |

The miss is the price of the bound: it needs an election that stays close for several rounds. `Slot`
finds that one in the rule.

**A second reading of the argument against the code** found no hole in the rule, and two at the edge of §7.

- "Its disk remembers all that anyone has seen" was false for a log with a torn tail. A whole log was
  flushed before it was replayed, and a torn one was not. So a node killed in mid-write could serve an event
  of its own that a power cut would then take from its disk. Both are flushed now. No test reaches this,
  since none cuts the power under a real file.
- The threat model said that a copied disk is recognised. One copied before the node's first start is not,
  and a machine resumed with its memory never starts at all. Both are now listed.

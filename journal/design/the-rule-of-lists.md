# The rule of lists, in code and under attack

> *In force.* Every node now runs this rule, and its code is in `crates/order`. The entry was written before any node did.

**The problem.** Today each event lists its own parents, so lateness makes bodies differ, and that makes more lateness: a p99 of 18 to 20 s
in a fade. The cure is that a few members publish a list and all cite one. Its design had a voting table that withstood a full search, and then
a review found ten flaws around the table, with nine repairs only argued. The design's checker had missed them because its liars acted at random, and
because it checked a copy of the rule that had no waits, disks or epochs.

**What we built.** The rule is `crates/order/src/lists`, and its argument is [safety.md](../../docs/design/safety.md). The honest member's choices are pure
functions there, so `crates/model/src/lists` runs what will ship. Mistakes are planted in that code behind a feature. The design's *link*
is our *list*, and its *light event* our *beat*. Every figure here is from the model or a benchmark. No node runs this yet.

## The review's ten flaws

Each is found without its repair, in the first seed shown, and that seed passes with it.

| Flaw | Found as | By | Repair |
|---|---|---|---|
| 1. Mentions split the ledger | Two orders | `Forks` 1 | A load is hashed whole |
| 2. One liar in four halts the order | Halt | `Splitter` 0 | Members wait 2W |
| and so does one member that jumps each row | Halt | `Rusher` 25 | No jumping when stuck |
| 3. Liars' heads censor | Censored | `Censor` 0 | A head orders all lists down to five under the last |
| and so they do if lists carry in one chain | Censored | `Censor` 0 | Lists repeat what is overdue |
| 4. An epoch's end stalls | Halt | `EpochEnd` 90 | **Changed**, see below |
| 5. Old rounds clear a lost disk | Signs twice | `Restarts` 142 | It must have ordered K−4 |
| and a power cut loses an elected head | Halt | `PowerCut` 8 | Flush the whole log |
| 6. A forked bid goes unproven | Unproven fork | `TwoFaced` 0 | Fetch both headers |
| 7. Nothing carries markers | Never cleared | `Restarts` 9 | Lists and candidacies do |
| 8. No limit on lists | A flood: 159 lists of 80 kB | `HeavyLists` | Limits by rank: 0.72 MB at worst |
| 9. Winners' times run backwards | False standstill | `Stalls` 0 | A recount. **Not enough**, see below |
| 10. A sum spoils a total | Total refused | `SpoiltTotal` | Several sums |

Of these, 1, 4, 6, 7, the flush and the recount's use are duties of the node. The model shows what each prevents, on a stand-in. For 7 that is nearly a tautology.
The design's twenty planted flaws are all found too, and so are a roll call that reports only beats, one by a suspect disk, and freshness one round early.

## What else was wrong

| Flaw | How we knew | Repair |
|---|---|---|
| **A clearance must be flushed at once.** It was saved with the next event. A member that crashed between was suspect again, and with a second lost disk the fleet halted. | `Restarts` 3887, the one failure in some 30,000 histories | Save it when cleared |
| **And only with the log.** Saved alone, a power cut leaves the member fenced above a quorum that held a liar's beat, and is gone. | Asking what that repair could break. `PowerCutOnReturn` 42 | Flush both |
| **The review's ninth repair fails within a round.** A bid on a list from after a stall can precede a head whose voters are mostly from before it, so its recount shows nothing. | The proof would not go through. 600 random histories missed it, and `StallInMidRound` scripts it. | Time never falls within a round. That needs no state in a checkpoint. |
| **An idle fleet could have no heads for ever**, so no certificate, and no floor. Members were stuck only on a proposal, and bids can take all of those. | Asking what bounds a view. `Beheader` 0 | Twenty rounds with no head make a member stuck |
| **A backlog would have fed itself.** Every proposal is then 20 rounds old, so everyone is stuck and every wait doubles. | Argued only | Count for how long one proposal has been the *oldest* |
| **Two honest listers did not provably end an election.** A member that waits 2W for a liar's list in the other chain is too late for a lister that waits W. | The proof again. No search was run without the repair. | Once its round has a quorum, a member waits only W/2 |
| **"Never refuse a branch that a needed list names" has no bound.** Each branch can cite its own list, which names more. | Argued only | An account for each sponsor, which can be doubled in a stall |
| **Expulsions could be censored**, since only candidacies had room for them. | Argued only | The first four listers have that room too |

## Choices

| Question | Options | Chosen, and why |
|---|---|---|
| An epoch's end | The review keeps today's exception, by which a closed member's branches are taken beyond the cap. Or a member signs on until it has the certificate. | The second. It needs no message and no exception. It should cost one spread of attestations for each change of roster, which is not measured. |
| A purpose for beats | A new one, or `Event` | `Event`. No epoch has both rules, and sums, evidence and proofs stay as they are. |
| What to flush | Just what an event rests on, or all that the view has taken | All. Two of the planted mistakes are plausible ways to be precise. |
| The longest patience | The design's 6.4 s, or 12.8 s | 12.8 s. The proof gives a quarter of it, and lateness of 3 s is real in a fade. |
| Planting mistakes | Patch the source, or a feature | A feature. Forty builds would not fit CI. It costs some thirty small branches, which compile to nothing. |

## Cost

Processor time of one node for a round, with no signatures, from `cargo bench -p tidewatch-order`. These are wall times on a loaded machine.

| Members | Two bodies | A third sign their own, and cite twelve false bids each | That, at first |
|---|---|---|---|
| 480 | 0.08 ms | 1.3 ms | 9.5 ms |
| 1,000 | 0.14 ms | | |
| 2,000 | 0.27 ms | 7.2 ms | 265 ms |

At first each bid's count went through every body, which is the square of the liars. Now a round keeps who cites each slot and each list.
That change also stopped a member from weighing a list of its own when the best one names all that it holds. We did not time the two apart.

## What went wrong in the checker

- **Rounds took no time.** Liars pass things on at once, and two honest members with them ran 240 rounds in one instant, while the third's due work never got its turn.
  That showed as `Censored` and `Halt` in three searches, though the others had ordered the proposal. We gave an honest member 10 ms to act on what a liar shows it.
  That hid a flaw of the rule, which [its review](the-rule-of-lists-under-review.md) mended.
- **Strategies leak.** `Splitter` and `Rusher` at first found nothing without the repairs. The victim's own beat, or a liar's list in the other chain, carried the hidden events to
  everyone. A search that passes means little until it has been seen to fail. `Rusher` still halts the flawed rule only in some seeds.
- **Random liars find safety flaws, and few halts.** Every attack on the waits took a plan. So one that nobody has thought of would be missed.

## The long run

Seeds 7,000,000 to 7,009,999 for each search, none of which had been run before. **Nothing was found in these 110,000 histories**, nor in the full search of
380 fleets. All 40 planted mistakes were found again, within the first 253 of those seeds. The tests take about 50 s of processor on a loaded machine.

| Search | Events | Winners | Also | Longest calm, in rounds |
|---|---|---|---|---|
| `Forks` | 4,359,346 | 133,419 | 8,503 counts of five rows or more, and 1,324,493 proofs of freshness | 43 |
| `Stalls` | 4,369,778 | 173,180 | 8,783 winners on a list from before a stall | 44 |
| `Restarts` | 3,736,143 | 150,757 | 45,276 restarts, 15,108 cleared by marker, 23,504 by roll call, and 4,790 epochs closed | 75 |
| `PowerCut` | 3,335,521 | 161,769 | 47,334 restarts | 24 |
| `PowerCutOnReturn` | 1,896,261 | 94,833 | 9,692 cleared by marker | 26 |
| `EpochEnd` | 3,274,481 | 83,144 | 10,000 epochs closed | 22 |
| `Splitter` | 4,269,691 | 301,452 | 10,004 counts of five rows or more | 79 |
| `Rusher` | 2,227,557 | 30,365 | 4,891 of those | 40 |
| `Censor` | 6,601,790 | 241,718 | | 193 |
| `TwoFaced` | 2,277,938 | 28,836 | 40,000 headers fetched | 36 |
| `Beheader` | 3,342,895 | 14,838 | | 85 |

So no plan halted the order, but one held it up for some 70 rounds. `Censor` comes nearest to the limit of 240. Its quorum
needs the liars, who may let 40 rounds go by with no head at a time. We did not trace its longest case.

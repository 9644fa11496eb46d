# Forks under the rule of lists

**Problem.** A member now signs four kinds of event, and only beats are in sums. All that brought two halves of a fork together knew only sums. And under the old rule an uncited
event was rare, so each could be offered by its hash. Now up to a third of every round's beats are named by no list. Every figure here is simulated, from one seed.

## Rumours

| | |
|---|---|
| Offer each unnamed body by hash, with its signers, as before | Not built. We reckoned 20 kbit/s in a calm at 480. |
| Skip what several neighbours have offered, since it must be widespread | Not built. Liars can make any number of offers. |
| **Offer a salted two-byte print of who signed what, and one of each header** | **Chosen.** Some 3 kbit/s in a calm at 480, and under 1 for answers. An offer that agrees costs no reply and no check. |

**What failed.** The first version rumoured every signature and asked all who offered news. A sum can't be split, so each answer was a whole round, and totals of totals grew with each wave.
With 159 of 480 forking, answers took 550 kbit/s of each link, and the p99 was 34 s. We first took that for a storm of markers. Known forkers are now left out, one neighbour is
asked at a time, and what is here but unchecked is not asked for again. Answers fell to under 30 kbit/s, and the p99 to 21.6 s. The three were not measured apart.

Signatures were kept for 128 rounds. Rounds are quicker now, and two halves that came 100 rounds late no longer met in time. They are kept for 256.

## Cuts

An `Exhibit` is a sum or a header, and strays, absentees and the archive take either. An island recalled its 64 newest orphans. But most rounds have two lists that nobody cites, and
the island's own beats are orphans too, so those crowded out the forker's half. It now leaves out its own, and puts last the lists that were due. A narrow link recalls 24, which mended
[a32](../bugs/a32-a-branch-that-an-island-takes-late.md).

## Many forkers

[Pairs](many-forkers-at-once.md) stay: every node knows all 159 within 5 s, and one accusation of 2 kB names them all. Signing no longer waits for them.

**The goal of a p99 of 10 s is missed.** It was 21.6 and 31.8 s in two builds, with all expelled after 23 and 27 s.

| Where it goes | s |
|---|---|
| Two rounds cite lists that name forked beats. Each reader must have those spelt out, by a neighbour that has already had them. | 7 |
| The honest are exactly a quorum, so a candidacy that one of them lacks takes a third row. Early heads also carried few proposals, which we have not traced. | 12 to 17 |
| From the closing head to the next epoch's first | 8 |

A proposal that just misses the closing head waits three rounds for its verdict, one for the certificate and five in the new epoch. So the floor is about 9 s, and
the goal needs the first two rows to vanish. Pushing a list's spelling with it should remove most of the first.

We tried treating a list that names a known forker like a forker's own: more listers fall due, and beats wait 2 s for a clean one (0aa893dc). The p99 was 20.1 s against the 31.8. But that came from
later elections, and the part that it was meant for got worse: those rounds ended at 14 s and not 9, and one had 97 lists. We took it out.

| 39 of 120, for 60 s | `fork` | `fork-bid` | `fork-bomb` | `fork-candidacy` | `fork-list` |
|---|---|---|---|---|---|
| p99, s | 12.6 | 16.2 | 11.9 | 11.0 | 11.4 |
| All expelled, s | 17 | 41 | 25 | Not all | Not all |

The last two fork only when their turn comes, which for some takes over a minute. We did not count how many had forked.

## The rule

**A heavy list with many faces** could make every node fetch 13 MB for one round. Naming no beat that rests on a third variant would need an account of bytes, and honest members may cite such variants too.
Making every list light removes a rule instead. What is too large for a list rides in candidacies, and `Usurper` shows that it is still ordered, and is not if it fails to make members stuck.
The price is that liars who are needed for a quorum can keep out a large expulsion. They could halt the fleet anyway.

**The fork bomb stays open.** We looked at three cures, and built none.

| | |
|---|---|
| Charge a branch to whoever cites it directly | A forker's beat can cite a forker's list, so the chain has nobody honest to charge. |
| Make a list invalid if its ancestry shows a fork by one whom it names | Ancestry ends at the floor, which differs between nodes. And each honest member can be shown a history with no fork in it. |
| Build only on what was cheap to take | An honest event may cost others n times what its author paid, so the threshold ratchets as accounts do. |

Aleph's cure is a reliable broadcast in which each member commits to one branch of each forker, which is a second protocol. Widening ends each stall, and the bomber is convicted.

**Recounts** went by the median of all of a list's clocks. Beats signed before a stall, which never saw the cargo, could join liars' old clocks to let a stale release meet its deadline. Once the model
held winners to Lemma 4 it found that, so only citers count. And in slow rounds every winner missed the deadline of its own proposals' dates, which took a third row. A recount now asks
the question whose answer is likely to be yes.

**Not ported** from the old model: its search of epochs tried every placing of two moves, and `Reweighed` draws at random. Nor is a signature that omits the epoch planted, since this model takes signatures as given.

# A value's standing, and a history's coverage

**The problem.** Testers found fifteen ways in which "good" and "whole" were only what was left when no loss had been noticed. A set went by its last writer, a list of
sessions was believed for want of a sign, and a gap vanished when two clocks crossed.

**The rule.** `Standing::of` gives the worst of every session, mark and date that a value rests on, and reads, streams and the console show that. `Replica::coverage` lists
whatever is not proved covered, for history, trends and exports. A node of 0.2.0 must fold every batch to the same bytes, so each new fact is packed in a form that it already takes.

| Question | Chosen | Passed over, by argument |
|---|---|---|
| Which unit had a bare reading? | A *remark* in its batch: a `Prune` of no position. | Copying the unit into the reading lets the copy outrank a unit that was given in a cut. Scanning every author makes an export 480 times the work, and an author's log may lack the others'. |
| Can a removed entry come back? | A *tally* for each writer's stream: a place, and how many entries up to it were left. | Keeping tombstones makes a set grow with its age. The place alone would doubt a standing alarm whenever a reader lagged by a moment. Tallies for replaced values would be members squared for a busy register. |
| What does a change by hand do to a bridge's set? | It keeps the tie. | Readers can't work that out, since an element has no session. |
| Is this the latest list of sessions? | Only with a sign, asked of a neighbour. Lists are dated in order. | A place in the sign changes a signed format. |
| Where did a lost disk end? | Its successor notes that time in `#ends` as it absorbs the branch. | The times of surviving cells widen the gap as keys are written again. |

**What failed.** At first `#ends` was noted whenever a branch was met. Twins then answered each other's notes for ever, which four tests showed.

**What it gives a liar.** A tally of a place that is yet to come keeps another's entries of a `fleet/` key in doubt, and a dead session keeps a `fleet/` set stale. Each errs
towards doubt, in keys that a liar can delete anyway. A tally counts only while its author is a member.

**Later.** A node on a new disk that had signed nothing showed no loss. It now [signs once it has caught up](../bugs/in-0.2.0/vouch-7-a-lost-disk-whose-successor-is-silent.md).

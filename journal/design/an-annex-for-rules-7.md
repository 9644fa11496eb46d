# An annex for rules 7

## The problem

Rules 7 began with the layout of rules 6, so that no stepping stone would be needed. Whatever they had to remember was packed into maps that were meant for something else, under keys that no name could have.
Cures that needed more were left open, or moved out of the ledger: `api/old_bars.rs` read the order and proposed again, and lost its race with the plant.

## The options

| Option | Outcome |
|---|---|
| Pack more into old maps | Not built. Six more kinds of record would each have needed a disguise. |
| A new layout, with a conversion | Not built. A certified ledger of rules 6 must keep its bytes, so there would be two whole sets of types. |
| A tail behind an `Option`'s tag, as signed types have in `grown.rs` | Chosen. A ledger of rules 6 has its old bytes, since its annex is empty. |

## When it opens

Not in the head that brings rules 7 in: release 0.2.0 judges that head too, and would find that it had diverged. Nor with the next head, since a node that replays entries ends with an empty head, and would open it early.
So it opens with the first verdict. A fleet that is founded on rules 7 has it from the start.

## What it holds

| Part | For |
|---|---|
| Unchecked turbines | [mooring-5](../bugs/in-0.2.0/mooring-5-a-proving-hides-an-operators-old-bar.md) |
| When each row changed | [mooring-3](../bugs/in-0.2.0/mooring-3-a-row-that-was-changed-twice.md) |
| Moves | [moves-1](../bugs/in-0.2.0/moves-1-the-old-platform-only-alarmed.md) |
| Locks that came off | [K22](../bugs/in-0.2.0/K22-a-lock-or-a-revocation-twice.md) |
| Signed retractions | [K41](../bugs/in-0.2.0/K41-what-a-captured-node-can-reuse.md) |
| Shares of vouches | [K55](../bugs/in-0.2.0/K55-vouches-had-no-bound.md) |

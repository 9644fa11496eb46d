# An acknowledgement covers the next alarm at a node that missed the first

It came with acknowledgements, so 0.3.0 does not have it.

## How it showed

The site `control_room` of `tests/outside` says NOT isolated, acknowledges the alarm, lifts the bar, and says NOT isolated again, all within 30 s. It then starts a node on an empty disk.
That node showed the second alarm as standing and acknowledged, and did not page. The other five paged. The turbine was barred at all six.

```sh
target/tools/python/bin/python tests/outside --programs target/debug --register --faults control_room --seed 5
```

## The cause

An acknowledgement names the alarm's id and the time at which the signer's node raised it. Nodes raise one alarm up to 30 s apart, so `Occurrence::new` accepts any time from 30 s before its own.
Only the node's record of the last occurrence narrows that, and a node on an empty disk has none.

By reading, a node that was down or cut off across the lift does the same, however long ago the first alarm was. `Occurrence::goes_on` joins the two, and keeps the acknowledgement.

## The fix

An occurrence now has a time before which no signature counts, and a *mark* from the order, such as the position of its NOT isolated.

- A node counts no acknowledgement that was signed before it was last live without a break, for an alarm that is new to it.
- When the mark changes, the alarm pages afresh. That also covers a cut so short that the node stays live, and orders the lift and the next bar between two looks.
- A silence has no mark, and neither has a NOT isolated that is pending. Such an alarm pages afresh after its node has been down, paused or cut off.

The first idea was to count nothing that was signed before the standing NOT isolated was agreed. Agreed time trails by seconds, a cut-off node takes acknowledgements before that time, and it does nothing for a silence.

**Cost.** People are paged once more for a further NOT isolated, and for a dark vessel after their node's outage.
Two tests had pinned the old behaviour. `neither_a_cut_nor_a_restart_ends_an_alarm` no longer demands the same `raised_at` after a restart, and the case of a vessel's NOT isolated in a cut allows a second page after the cut. Both still forbid `ended`.

The three cases `second_not_isolated_pages_at_a_node_that_…` of `alarm_pages.py` hold the fix on real processes.

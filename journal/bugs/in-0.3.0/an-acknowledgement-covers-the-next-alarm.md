# An acknowledgement covers the next alarm at a node that missed the first

**Open.** It came with acknowledgements, so 0.3.0 does not have it.

## How it showed

The site `control_room` of `tests/outside` says NOT isolated, acknowledges the alarm, lifts the bar, and says NOT isolated again, all within 30 s. It then starts a node on an empty disk.
That node showed the second alarm as standing and acknowledged, and did not page. The other five paged. The turbine was barred at all six.

```sh
target/tools/python/bin/python tests/outside --programs target/debug --register --faults control_room --seed 5
```

## The cause

An acknowledgement names the alarm's id and the time at which the signer's node raised it. Nodes raise one alarm up to 30 s apart, so `Occurrence::new` accepts any time from 30 s before its own.
Only the node's record of the last occurrence narrows that, and a node on an empty disk has none.

By reading, a node that was down or cut off across the lift does the same, however long ago the first alarm was. `Occurrence::goes_on` joins the two, and keeps the acknowledgement. That was not run.

## A way to mend it

The ledger knows when the standing NOT isolated was agreed. An acknowledgement that was signed before the bar was last lifted should count for nothing, and a node that holds such an acknowledgement should begin a new occurrence.
The time of the NOT isolated itself will not do as it is, since a node that is cut off takes an acknowledgement while that request is pending.

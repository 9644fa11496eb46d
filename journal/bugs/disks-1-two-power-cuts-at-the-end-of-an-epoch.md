# disks-1: two power cuts at the end of an epoch stopped the fleet for ever

**How it showed.** Power failed as a motion became final, and again once the nodes had saved the new roster. An hour later all were still catching up.
The review of d77cf73 found it.

**Cause.** Nodes attested to the end of the epoch with nothing flushed. Once that end is certified nobody signs in the epoch again, and no log led there.
A log that did was denied its floors in the replay, which took them only if it held an event of a later epoch.

**Fix.** A node that enters an epoch logs `Record::Entered` and flushes. It attests to nothing, in a word or with an event, until that flush is done. So over
a third of the weight can reach any certified end from its disks alone. The replay takes the record as it does an event of that epoch.

**Tests.** The stories in `power_cuts.rs`, and the case `a_fleet_that_loses_power_as_it_saves_a_roster_comes_back_without_one_disk`.
One story draws two to four cuts and a lost disk. Two of its fifty seeds halt without the fix.

**Cost.** A new kind of record, and one flush for each epoch and each start.

# console-4: a permit over the alarm

**How it showed.** After a retraction, an open permit still said "safe for crew C1 to board", offered *Print*, and covered the alarm.
The review of d77cf73 found it.

**Cause.** It was drawn once, in a dialog, which lies above the alarms.

**Fix.** The permit and *Print* are taken away once the turbine is not safe to board, its crew or locks differ, or the view is old. It is asked for with a plain read.
Every dialog shows the alarms of danger at its top.

**Tests.** The case `permit_left_open`.

**Cost.** A phone that loses its node can no longer show the permit that it had open. Print it, or photograph it.

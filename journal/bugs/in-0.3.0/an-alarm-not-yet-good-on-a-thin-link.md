# An alarm that was not yet good on a thin link

**Open, and not traced.** In one full run of the tests, at 3be9eea6 and a load of about 170, `stepping_down.a_thin_link_steps_down_through_a_restart_and_up_again` failed.
A vessel that had stepped down showed a new alarm with its right value, and a quality other than `good`. The assertion did not print the value, so the kind of doubt is not known. The same product code had passed an hour before.

The likely cause is by design. A read waits 3 s for the rest of an alarm's batch, and then shows the alarm in doubt. Another case is played apart for that same reason.

| Tried | Result |
|---|---|
| A pause of 0 to 30 s before the alarms, so that more of the batch is owed. Six runs. | All 18 alarms were good at once. So a long backlog alone is not the cause. |
| 30 copies of the case's first half at once, at a load of 100 to 140 | All 90 alarms were good at once. The first alarm of a run took up to 5.0 s to be shown in these 36 runs, and usually about 1 s. |

The product was not changed. The case keeps its assertions and limits, now prints the value, and is played after the crowd of other cases, by `delicate.txt`. That makes its machine quieter, and nobody else has read the change.

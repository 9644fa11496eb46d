# clients8-6: an earlier removal wiped out an alarm that the plant had repeated

**How it showed.** GAS was removed at a cut-off node, and the plant then sent `elements` with GAS. After the cut, GAS was gone everywhere. An independent tester of the clients and connectors found it.

**Cause.** The bridge left out elements that the merged set already showed.

**Fix.** Each `elements` for a `fleet/` set inserts its elements again.

**Test.** `mqtt_readings.alarm_that_the_plant_repeats_outlasts_an_unseen_removal`.

**Cost.** Each repeat of a shared set writes each of its elements, and history lists them.

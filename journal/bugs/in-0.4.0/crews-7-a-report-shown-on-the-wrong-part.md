# crews-7: a NOT isolated on one part of a group was shown as said of each part

**Who found it.** An independent tester of the console on a crew's phone.

**How it showed.** Every row, the alarm and the permit said that "it" was reported. The reason was shown nowhere but in the record.

**Cause.** A report bars every part alike, and a lockout keeps only the report's position.

**Fix.** The console reads the record at that position, and gives its turbine and its reason. The node's own sentence says "a part of its group", since the ledger does not know which.

**Tests.** `not_isolated_on_a_group_names_the_turbine_that_was_reported_and_the_reason`.

**Cost.** One page of the order is read for each report. A report from before a refounding has only the node's sentence.

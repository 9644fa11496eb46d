# state-8: an export gave a reading the unit of a key that had been deleted

**How it showed.** A read gave 3 with no unit, and the export gave 3 ft. An independent tester of observed state found it.

**Cause.** A sweep dropped the buried unit, and history did not follow that.

**Fix.** Whatever drops a unit or an age limit leaves the remark that a reading would.

**Test.** `export_gives_no_reading_the_unit_of_a_deleted_key`.

**Cost.** A few bytes in that batch. History that was written before the fix is unchanged.

# clients-11: a bookmark stopped retractions

**How it showed.** With a bookmark from before a refounding, or one that it could not write, the MQTT bridge did not start, and the plant's `false` went nowhere. A tester of the clients found it by reading.

**Cause.** Every job's files were opened before any job began.

**Fix.** A bridge with `--isolation` starts all the same. The job that lacks its bookmark or its notes says so, and tries again.

**Test.** The case `retraction_behind_a_bookmark_that_is_of_no_use`.

**Cost.** Such a bridge tells of the trouble in its log, and not by its exit code.

# core-9: the API took one reading away from a retraction

**How it showed.** A tester of the core found it, on real processes with no fault. `A12` and `A0102` were safe to board. NOT isolated for `A01-02` was final, and `A0102` still had its permit.

**Cause.** The API put the name of the first lockout in place of the one given, so that repeats would be seen to be alike. [The ledger's fix](locks-23-a-retraction-with-two-readings.md)
never saw the name that had two readings. A pending retraction, and the question of who may retract, also went by the first reading alone.

**Fix.** A name is replaced only by one that has the very same readings. A pending retraction counts for all of them, and a platform may retract those that are its own.

**Tests.** The case `a_retraction_with_two_readings`, and `a_platform_retracts_its_own_reading_of_a_name_though_the_first_is_anothers`.

**Cost.** Once 512 retractions are pending at a node, it takes further ones only under the lockout's or the register's own spelling, give or take case, punctuation and leading zeros.

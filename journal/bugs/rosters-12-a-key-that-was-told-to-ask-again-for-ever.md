# rosters-12: after a refounding, a repeat was told to ask again for ever

**How it showed.** A release was left out by a refounding, and its idempotency key then got 503 `history_missing`. So did that of a saved lockout which damage had
taken from the log, and that lockout was never proposed again.

**Cause.** The keys went into the new fleet, and what they named did not.

**Fix.** The archive's copy of a keyed proposal counts as the log's does. The key of whatever is not proposed again is marked, and gets 409 `left_out`. To forget the
key would let a client's retry free a turbine that a crew has boarded since.

**Tests.** `a_repeat_of_a_decision_that_was_left_out_is_told_so_and_does_nothing`, `a_saved_lockout_that_damage_took_from_the_log_goes_into_the_new_fleet`.

**Cost.** A new code, and one more byte on disk for each key.

# leads-18

Found by an independent tester of suspected faults.

**How it showed.** One message makes a set of alarms current, though GAS was lost from it.

**Cause**, from reading the code of 0.2.0. A set has one session, that of its last write (`observed/src/view/reading.rs:232`).

**Fix.** A set that may have missed a change is written under a session that is never reported, until the plant says it whole with `{"elements":[…]}`. See [the design](../../design/an-unbroken-dated-chain.md).

**Test.** `suspected_losses.one_message_makes_a_set_current_that_lost_an_alarm` and `numbered.quick_faults`.

**Cost.** A plant that only repeats its inserts has stale sets after the bridge's first restart.

# leads-18

Found by an independent tester of suspected faults.

**How it showed.** One message makes a set of alarms current, though GAS was lost from it.

**Cause**, from reading the code of 0.2.0. A set has one session, that of its last write (`observed/src/view/reading.rs:232`).

**Open.** `leads_cases.one_message_makes_a_set_current_that_lost_an_alarm`.

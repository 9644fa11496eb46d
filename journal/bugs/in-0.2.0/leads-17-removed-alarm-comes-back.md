# leads-17

Found by an independent tester of suspected faults.

**How it showed.** An alarm that a vessel had shown as cleared comes back there after a short link.

**Cause**, from reading the code of 0.2.0. `observed/src/update/context.rs:314`: the remover drops its tombstone once *it* has seen the entry go, and the reader takes the small author first.

**Open.** `leads_cases.removed_alarm_comes_back`.

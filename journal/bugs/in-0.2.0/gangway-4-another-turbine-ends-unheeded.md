# gangway-4: a word on another turbine ends `unheeded`

**Found by** an independent tester of the clients and connectors.

**Promise.** `docs/locks.md`: `unheeded` stands until that is said again and counts, or for 12 hours.

**How it showed.** T044 was renamed while Ada's NOT isolated waited in a cut, so it was refused as `unknown_turbine`. Sam then said, with the same token, that T043 was NOT isolated. That ended Ada's alarm.

**Cause.** `Miss::ended_by` in `api/unheeded.rs` takes any person's later retraction by that token for a corrected name, whoever signed it.

**Fix.** Only a NOT isolated that bars the same turbine ends the alarm. One under a name or an id that means no turbine now stands for its whole 12 hours, even if its speaker has found the right name.

**Test.** `isolation_withdrawals.word_on_another_turbine_ends_unheeded`.

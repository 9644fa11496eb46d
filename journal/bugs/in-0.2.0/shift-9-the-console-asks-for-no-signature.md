# shift-9: the console sends a NOT isolated unsigned if its node lacks the turbine

**Found by** an independent tester of what people and operators use.

**Promise.** `docs/locks.md`: anyone may say NOT isolated, at any node, at any time.

**How it showed.** T5 was added after the founding, and was safe to board. Another platform lost its disk while it was cut off. At its console, *Not isolated* for T5 asked for no passkey, and said "Pending. Saved". After the cut T5 was still safe to board, with only the alarm `unheeded`. So it was at a node that had merely been cut off when T5 was added, whose console said "Not saved". On the lost disk the command, with a key file, does bar T5.

**Cause**, from reading the code. `forms.isolation` never sends `signed`. `reporters` in `api/drafts.rs` takes the old ledger's refusal for a need of nobody's signature, so the draft is proposed at once.

**Fix.** None yet.

**Test.** `shift_cases.console_on_a_lost_disk_retracts_a_later_turbine` and `shift_cases.console_retracts_a_turbine_that_was_added_in_its_cut`.

# console-23. Small faults of the forms

**Found by** an independent tester of the console.

**How it showed.** A half-signed draft could not be ended, a double tap hit *Use an older passkey*, minus one hour gave a parser's error, and refusals named only ids.

**Cause.** The guard covered one button, fields had no range, and the node's sentences were shown as they came.

**Fix.** *End this draft*, one guard for all buttons, ranges, names after ids, "two controllers", and a link from the permit to the checker. The report did not say where its TypeError showed. Signing with the console closed showed one, and now says NOT sent.

**Test.** `a_draft_can_end`, `a_signature_after_a_reload`, `names_are_found_and_forms_are_true` and `an_open_permit_follows_its_lockout`, in `tests/cases/console_cases.py`.

# console-22. Words that were false

**Found by** an independent tester of the console.

**How it showed.** "No crew is recorded" when one was, "In reach" with no contact, "To sign" when expired, and "does not answer" for a token that no browser can send.

**Cause.** Each was fixed text, or was worked out once.

**Fix.** Each now follows the view, or no longer claims it. The first try took expiry from the node's clock alone, so a clock that was ahead could have kept people from signing. **The words that are signed for a handover are unchanged**: they give the turbine and an id. Every letter of them is part of the rules, so the console only says beside them whether it is the lockout or the dispatch.

**Test.** `names_are_found_and_forms_are_true`, `a_lost_node_promises_nothing`, `a_draft_can_end` and `a_handover_at_a_node_whose_clock_is_ahead`, in `tests/cases/console_cases.py`.

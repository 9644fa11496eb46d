# boarding-17: the command drops a retraction

**Found by** an independent tester of boarding.

**How it showed.** The command sent no NOT isolated under an idempotency key with an umlaut, or with a telemetry token.

**Cause.** It went the way of other decisions, with their checks.

**Fix.** It has a way of its own, which draws a fresh key in place of a bad one. Every role that writes may say NOT isolated at `/v1/decisions` and `/v1/drafts`.

**Test.** `boarding_cases.command_drops_a_retraction_for_its_idempotency_key`, `boarding_cases.command_drops_a_retraction_for_a_telemetry_token`.

**Cost.** None.

# kept-5: a person's token at the turbine's path

**Found by** an independent tester of the commands and observed state.

**How it showed.** `POST /v1/turbines/T044/isolation` with `false` and a `person` token got 403, "may not write observed state", and T044 stayed safe to board. That role may say NOT isolated, and `/v1/decisions` takes it.

**Cause.** The handler in `api/isolation.rs` still takes `Reporter`, which lacks the new role.

**Fix.** That route takes a `false` from a `person` token.

**Test.** `commands_and_drafts.person_says_not_isolated_at_the_turbines_path`.

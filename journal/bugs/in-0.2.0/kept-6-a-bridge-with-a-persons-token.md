# kept-6: a bridge with a person's token

**Found by** an independent tester of the commands and observed state.

**How it showed.** A bridge with a `person` token starts and subscribes, where one with a viewer's ends at once. All that it sends gets 403, which it logs as held up. Its plant said NOT isolated, and T044, which needs no word and is not in `plants`, stayed safe to board.

**Cause.** `bridge/mod.rs` refuses only `Role::Viewer`.

**Fix.** A bridge that will write starts only on a `telemetry` or an `operator` token.

**Test.** `commands_and_drafts.bridge_with_a_persons_token`.

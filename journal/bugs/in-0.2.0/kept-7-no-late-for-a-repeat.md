# kept-7: no late for a repeat

**Found by** an independent tester of the commands and observed state.

**How it showed.** A release was granted after its expiry, at the end of a stall. `tidewatch wait` says `LATE` of such a one. The command, run again with its `--idempotency-key` as it advises after a failure, said plain `final`.

**Cause.** With no signer, `cli/decide.rs` reports the record that answers its `POST`. Only a `GET` with `late=true` has the mark.

**Fix.** The command reads a record again if it is final already. That costs one request.

**Test.** `commands_and_drafts.late_release_is_asked_for_again_under_its_key`.

# state-15

Found by an independent tester of observed state and history.

**How it showed.** A stream is not told when a `fleet/` key stops being `delayed`.

**Cause**, from reading the code of 0.2.0. any set-back author delays every `fleet/` key (`View::delay`), but only that author's own keys are announced (`Store::note_keys_of`). By the code, the turn from `good` to `delayed` after a retirement is missed too.

**Fix.** `Store::set_delayed` announces every `fleet/` key whenever the authors that are set back change, either way.

**Cases.** `state_cases.a_stream_is_told_when_a_shared_key_is_no_longer_delayed`.

**Cost.** A stream is sent those keys again.

# Sound passkey signatures were refused for their layout

**How it showed.** On real processes, a software passkey signed NOT isolated with `https:\/\/` in its origin, and another added an extension's output. Each got `bad_signature`, and the turbine stayed safe. No real phone was tried.

**Cause.** The ledger kept only the browser's data from the origin on, and five bytes of the authenticator's. It compared the origin as text.

**Fix, under rules 8.** An answer in another layout travels whole, and the check compares parsed values. It covers escapes, spaces, any order of members, a byte order mark, long filler and extensions.
A NOT isolated whose signature can't be read at all is proposed without it.

- A new kind of signature was the first idea. Release 0.3.0 could not decode it, so the two releases would have judged one order differently under rules 7.
  The whole answer travels in the existing text field instead, behind a line feed. No JSON string has one, so every release refuses it under older rules.
- `webauthn-rs` parses the same bytes that it hashes, so a byte order mark can't be stripped for it, and it reads origins with Unicode's tables. Rules 8 check the standard's steps
  with `p256` and `serde_json`. The library remains for judging rules 6 and 7 again.

**Tests.** `ledger/src/passkey/tests.rs`, and the case `not_isolated.a_passkey_signs_in_every_layout_that_webauthn_allows`.

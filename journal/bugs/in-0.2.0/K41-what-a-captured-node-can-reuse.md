# K41: a captured node could reuse or misuse what a person signed

**Found by** a review of the known issues and the code behind them.

**How it showed**, in tests of the ledger. A node played a person's NOT isolated again once its signature was a day old and five others had followed. And a touch of a console's passkey could be used for a dispatch, or to end a grant from before rules 6.

**Cause.** A retraction may wait for weeks, so it was not held to the horizon behind which forgotten signatures count as used. The uses of a console's passkey were left for fleets that had no signing page yet, and never ended.

**Fix.** Rules 7 keep each key's last 256 retractions apart, for any length of time, and only those set a horizon for retractions. Once a signing page is pinned, a console's passkey signs only what protects.

**Tests.** `reports::its_node_can_not_play_it_again_however_much_its_signer_has_signed_since`, `signing_page::a_console_gets_nothing_signed_but_what_protects_and_with_no_page_a_dispatch`.

**Cost.** About 22 bytes of ledger for each signed retraction. One that rules 6 had forgotten can be played once more.

**What is left.** A passkey shows nothing of what it signs, so a touch at a false console has the same bytes as one at a true console. To refuse them all would refuse the lock and the NOT isolated of someone who has no other key. `a_console_can_not_misuse_a_touch_for_what_protects` is expected to fail.

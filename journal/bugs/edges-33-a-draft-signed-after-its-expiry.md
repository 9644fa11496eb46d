# edges-33: a draft was signed after its `expires_at`

**How it showed.** A lockout's draft was signed and granted five minutes after it had expired. A tester of the bridges suspected it, and it repeated on a real process.

**Cause.** Only the decision's own expiry was checked, and a lockout or a lock has none. An old draft was dropped only when another was made.

**Fix.** A late signature is refused as `expired`.

**Test.** The case `draft_is_signed_after_its_expiry`.

**Cost.** None.

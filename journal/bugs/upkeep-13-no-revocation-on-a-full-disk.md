# upkeep-13: a token could not be revoked on a full disk

**How it showed.** A tester suspected it. `token revoke` failed, and the token stayed good.

**Cause.** It wrote a new file.

**Fix.** With no room, it writes zeros over the token's hash in place. A file system that copies on write may refuse that too, and the command then still fails.

**Test.** The case `a_token_is_revoked_on_a_full_disk`.

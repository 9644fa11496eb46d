# hatch-8: a second revocation that waits in a cut ends the next key

**Found by** an independent tester of the fixes to safe to board and NOT isolated.

**Promise.** A revocation that was signed for an earlier key does not end the one that replaced it.

**How it showed.** Ada's key was revoked, and a real node was then cut off. A second controller revoked it again there, which was pending. Meanwhile her new key was enrolled. After the cut that was nobody's key. If the node had not yet had the first revocation, the new key is spared.

**Cause.** A node that knows of no key names none, and a revocation that names none ends any, whatever its date.

**Fix.** None yet. Such a node could name her last ended key.

**Test.** `isolation_bridge_settings.second_revocation_in_a_cut_ends_the_next_key`.

**Since 0.4.0** what was left is mended: see [the time after a reboot](../../design/time-after-a-reboot.md).

# upkeep-12: a full disk at a change of key ended the node

**How it showed.** A tester suspected it. A node whose disk filled just before its new key was named exited with an error.

**Cause.** The archive's last flush failed, and that came before the switch.

**Fix.** A node that is about to start afresh passes over a flush that found no room. The start is that after a crash.

**Test.** The case `a_key_is_switched_though_the_disk_fills_just_then`.

# check-1: a replaced machine held its old key's proposals for ever

**How it showed.** The outside check found it. A machine with a new disk and a new key was sent what the old one had pending. The only other holder then lost its disk, and those stayed pending.

**Cause.** When a key is replaced, holders forward its proposals, but a node passed over its own member's. That is right only for those in its log, which it signs again.

**Fix.** It forwards the rest like any holder.

**Test.** The case `replaced_machine_is_the_last_to_hold_its_own`.

**Cost.** None.

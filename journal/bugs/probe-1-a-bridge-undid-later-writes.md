# probe-1: after a plain restart, a bridge undid others' later writes

**How it showed.** A tester had a member whose clock was 20 s slow raise an alarm that a bridge had removed, and then restarted the bridge's node. The alarm was gone. Values, removals and deletions were undone in the same way (B22, O3, O7, D14).

**Cause.** The fix of gateways-7 took wall times to show that nobody had written since.

**Fix.** That fix is undone. A bridge sends nothing again.

**Test.** The case `alarm_raised_at_a_slow_member`.

**Cost.** gateways-7 is open again.

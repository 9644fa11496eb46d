# A command was refused just after its fleet got a register

**How it showed.** `site_changes.register_that_arrives_late_keeps_a_persons_not_isolated_control` failed once in a full run. The motion was final at one node, and `tidewatch lockout --key` at another node said `no_register`.

**Cause.** The command reads the register with `stale=true`, to learn whose the key is. It already waited for its node to catch up if the key was unknown, but not if the whole register was.

**Fix.** It now waits in both cases. A key that is given in a trial fleet is therefore refused one finality later than before.

**Test.** That case, unchanged. It meets the race only now and then, and no test forces the race.

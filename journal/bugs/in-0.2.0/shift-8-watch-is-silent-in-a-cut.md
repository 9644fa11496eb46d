# shift-8: `watch` says nothing at a node that is cut off

**Found by** an independent tester of what people and operators use.

**Promise.** `docs/promises.md`: a node that is cut off says so within 30 s.

**How it showed.** `tidewatch watch` ran at a node that was then cut off, and a turbine was locked out elsewhere. For 45 s the command printed nothing, as on a quiet day. `pending --stale` gives no warning there either, though `log`, `alarms` and `register show` do.

**Cause**, from reading the code. `watch` says NOT WATCHING only if its stream breaks, and a cut-off node keeps that open.

**Fix.** Both watches ask for the status each second, and say `NOT CURRENT` and `Current again` on standard error. `pending` gives the warning that `log` gives.

**Cost.** A request a second for each watch.

**Test.** `settings_and_keys.watch_at_a_node_that_is_cut_off`. Also `settings_and_keys.other_commands_that_look_tell_of_a_cut`.

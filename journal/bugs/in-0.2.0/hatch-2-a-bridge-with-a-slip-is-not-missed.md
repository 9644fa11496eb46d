# hatch-2: a bridge with a slip in `--turbine` is not missed

**Found by** an independent tester of the fixes to safe to board and NOT isolated.

**Promise.** Once a bridge has listened to a turbine, its silence makes that unknown within a minute.

**How it showed.** A real bridge was given `TO44` for T044. It retracted T044 at its plant's `false`, and the operator gave the word. The bridge was killed, and the plant said `false` again. Over a minute later T044 was safe to board, with a permit and no alarm.

**Cause.** While a name is sought, `Isolations::give` takes any turbine's `false`, but reports only the named ones. It reports `*` only if there is no `--turbine` at all.

**Fix.** None yet. It could report `*` while a name is sought.

**Test.** `isolation_bridge_settings.bridge_with_a_slip_in_its_turbines_dies`.

# core-2

Found by an independent tester of rounds and keys.

**How it showed.** A new key for the platform through which the rest are linked halts the fleet.

**Cause**, from reading the code of 0.2.0. `node/src/node/deciding.rs:43` hangs up on the old key when the closing head is ordered, before there is a certificate (only a *removal* waits for it). The others' attestations can then not meet, so nobody has a succession to give p1. And `tidewatch/src/run/rotation.rs:61` switches keys only after a fetch from another platform, even if the node's own chain names the key. `keeps_platform` (`ledger/src/membership.rs:294`) counts a platform that is dark. Simulator seed 170109040162 with `--liars false-hint` ends the same way.

**Fix.** A key keeps its links until the certificate that retires it. A member that then meets the old key gives it that succession, and a node switches as soon as its own chain names its next key. See [the design](../../design/keys-and-dials-on-any-graph.md).

**Tests.** `stalled_fleets.new_key_for_the_only_platform_that_is_up`, `stalled_fleets.new_key_for_the_platform_that_joins_the_rest`, `the_only_platform_that_is_up_gets_a_new_key`, `the_hub_of_a_star_gets_a_new_key_though_all_restart_as_the_epoch_ends`.

**Cost.** A stolen or expelled key is a neighbour for a round or two more.

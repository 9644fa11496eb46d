# audit-1: a node that was away lacks an alarm

**Found by** an independent tester of the core.

**Promise.** Every node raises `unheeded`, and one that comes back catches up before it answers.

**How it showed.** p004 was down while a NOT isolated was refused and 4,000 decisions followed. Back and live, it answered `/v1/alarms` with `current: true` and no alarm, for 3.7 s on loopback. After three decisions that lasted 0.1 s.

**Cause.** `follow` in `api/unheeded.rs` sets `is_read` for good once it has read what the archive holds. It does not ask whether the archive lacks a part of the last twelve hours.

**Fix.** The reader says up to which position it has missed nothing. An answer waits up to 2 s for that to reach the ledger's, and is otherwise not `current`.

**Test.** `alarms_on_bad_disks.node_that_was_away_lacks_an_unheeded_alarm`.

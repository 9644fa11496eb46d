# boarding-8: a node that started itself again forgot its unsaved NOT isolated

**Found by** an independent tester of boarding.

**How it showed.** It was said on a full disk in a cut. The disk got room, the node restarted, and the turbine was safe.

**Cause.** It was only in memory.

**Fix.** A node that stops writes what it owes to `data/owed-retractions.json`. The next start sends and logs each under its old id, and then deletes the file. After a crash there is no file, and the client, which got 503, must repeat it. See [the door](../../design/one-door-for-not-isolated.md).

**Tests.** The case `restart_after_a_full_disk_forgets_a_retraction`, and `the_next_start_saves_and_sends_what_a_failed_log_could_not_take`.

**Cost.** One short-lived file, which 0.2.0 ignores.

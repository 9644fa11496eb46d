# connectors-1: what a backup saved was hidden for good by a key that it never had

**How it showed.** A node was put back to a backup from before its second key was made. It saved a reading, an alarm and an add under the first, and was then given a third. Every node showed what the second had written.
A tester of the bridges found it.

**Cause.** [readings-1](readings-1-a-backups-writes-under-a-later-key.md)'s fix looked only at the present key's cells.

**Fix.** It looks at those of every later key, and writes under the present one. What has been carried over is marked by a tombstone of its own, since one for former keys would take the second key's writes too.

**Test.** `what_is_saved_on_a_backup_that_lacks_the_new_key_stands_under_the_next`.

**Cost.** About 15 bytes for each counter or element that is carried over.

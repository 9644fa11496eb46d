# boarding-13a. A new lockout ended `disk_lost`

Found by an independent tester of boarding.

**How it showed.** A NOT isolated was lost with a disk. After a release, the next lockout was safe with no word.

**Cause.** The loss was kept by lockout.

**Fix.** Watches are by turbine, and a new disk has none. See [watches](../../design/safe-needs-a-watch.md).

**Test.** `after_a_lost_disk_every_word_must_be_said_afresh`, and the case `new_lockout_ends_disk_lost`.

**Cost.** One word for each turbine after a lost disk.

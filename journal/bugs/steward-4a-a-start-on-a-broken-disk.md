# steward-4a, steward-4b: a start on a broken disk ended the node, and a disk that hung and failed stayed unused

**How it showed.** A tester found both, on real processes. A node that started itself again on a disk that gave errors, or was read-only, exited. No retraction could be given there (L6).
And one whose disk hung for a minute, and then said that it was full, never used it again (K2).

**Cause.** Only a full disk was borne at a start, and a folder that could not be asked after counted as gone, which is a reason to start afresh. A write that came back with an error did not count as an answer from a disk that had been given up.

**Fix.** A node starts itself again only once it can write, flush, and read its logs, its key, its configuration and its genesis. A failure of its last flush does not stop that.
On a `data/` that is read-only or gives errors it starts as on a full one: it saves nothing, sends retractions, and starts afresh when the disk is sound. A log that can't be opened and flushed is taken for lost, since
an event in it might not outlast a power cut, and must not be sent. Any answer from a disk that hung now begins the wait for a sound one.

**Tests.** The cases `a_start_on_a_read_only_disk`, `a_start_on_a_disk_whose_flushes_fail`, `a_start_on_a_disk_that_can_not_be_opened`, `retractions_after_the_folder_is_deleted` and
`a_disk_that_hangs_and_then_fails_once_is_used_again`, and `a_disk_that_hangs_and_then_is_full_has_answered`.

**Cost.** On such a disk the node fetches the ledger again, and does not send what is pending in its log until the disk is sound.

**A disk that hangs.** A start first has another thread flush a file with no name. With no answer in 16 s it reads nothing from `data/`, starts as on an empty disk that refuses writes,
and starts afresh after three prompt flushes. That costs every start one flush. The cases are `a_start_on_a_disk_that_hangs` and `a_start_on_a_disk_whose_reads_hang`.

We did not put a time limit on the recovery itself. Its thread could yet write beside the node, and a long but sound recovery would be given up at every start.

**What is left.** A start still waits if its key, configuration or genesis can't be read, or if the hang begins between that flush and the end of recovery.
A node whose key the fleet changes while its disk hangs can't save the roster that names the new one, and nobody hears the old. `a_change_of_key_on_a_disk_that_hangs` is expected to fail.
In each the platform is silent, so its turbines turn `unknown`, and any other node takes NOT isolated.

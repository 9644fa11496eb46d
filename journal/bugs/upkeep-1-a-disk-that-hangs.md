# upkeep-1, upkeep-2b: a disk that hung raised no alarm, and in the end stopped retractions

**How it showed.** A tester made a platform's flushes hang, on real processes. For minutes its status had no `disk_failure`, and `doctor` exited 0 (T7). Once 1,024 flushes were waiting,
its plant's NOT isolated was no longer sent, and other nodes gave permits (L6).

**Cause.** Only a write that returned could fail. Behind one that did not, the queue to the disk filled, and the voting thread waited for room. And repeats were merged only once one was flushed, so they took all the room that a member has for what is pending.

**Fix.** A log whose write has taken 60 s, or 10 s once its queue is full, is given up, as after any failure: the alarm is raised, and retractions are sent unsaved. A pause of the whole process does not count. If the disk answers after all, the node starts afresh.
Repeats are merged before the flush too.

**Tests.** The cases `retraction_after_a_thousand_others_on_a_hung_disk` and `a_disk_that_hangs_raises_an_alarm`, and `a_disk_that_hangs_is_given_up_but_a_pause_of_the_process_is_no_hang`.

**Two regressions, mended.** Another tester found both. A disk that answered, however slowly, made the node start afresh, and it was deaf for minutes meanwhile (proof-1). It now waits for three prompt flushes.
And a repeat was merged with a retraction that only a flush would release (proof-2). That is now sent without one. The cases are `retraction_with_flushes_of_63_s` and `retraction_after_eight_repeats_on_a_hung_disk`.

A third tester found that this left a disk with flushes of 2.2 s unused for good (final-1). The limit now grows from 2 s to 8: `a_disk_that_is_slow_after_a_stall_is_used_again`.

**Cost.** A disk that stalls for over a minute now costs a restart. A flood of requests that fills the queue at once can still make the node wait for 10 s.

# plant-1: a full disk kept the MQTT bridge from starting

**How it showed.** The bridge was restarted while the disk of its notes was full. It exited, the plant's `false` was never proposed, and the turbine stayed safe to board. A tester of the bridges' fixes found it.

**Cause.** The fix of [streams-13](streams-13-an-insert-into-a-full-set.md) wrote its file of inserts at every start, and a failure there ended every job.

**Fix.** Since [clients-11](clients-11-a-bookmark-stopped-retractions.md) only the job that needs a file waits for it. And a file that has not changed is not written, so readings go on too.

**Tests.** The case `bridge_restarts_on_a_full_disk`.

**Cost.** None.

# plant-9: a stale mark hid a reading that came back late

**How it showed.** A node was restored while the only holder of its last reading was off. It caught up with the others, and its bridge marked the backup's reading stale.
When the holder was back, the whole fleet showed the backup's reading. A tester of the bridges' fixes found it.

**Cause.** A mark is the last value, written again, and what a node writes on its present disk wins over a lost branch. The wait of
[clients-3](clients-3-a-backups-readings-written-back.md) can't cover a holder that is away for days.

**Fix.** When a node joins a lost branch, a reading of the quality `stale` takes the value and the source time of one there that was measured later. It stays stale.

**Tests.** The case `backup_written_back_while_the_holder_is_away`.

**Cost.** In this one case a source time decides which value stands.

**What is left.** The older value still stands, as stale, if either reading has no source time, if the source's clock was put back between them, or if the lost branch can't be joined, as under a former key.
The case `backup_with_no_source_time_written_back` is expected to fail. To mend it, a mark would have to say which write it marks.

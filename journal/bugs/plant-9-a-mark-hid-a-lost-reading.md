# plant-9: a stale mark hid a reading that came back late

**How it showed.** A node was restored while the only holder of its last reading was off. It caught up with the others, and its bridge marked the backup's reading stale.
When the holder was back, the whole fleet showed the backup's reading. A tester of the bridges' fixes found it.

**Cause.** A mark is the last value, written again, and what a node writes on its present disk wins over a lost branch. The wait of
[clients-3](clients-3-a-backups-readings-written-back.md) can't cover a holder that is away for days.

**Fix.** A first fix let source times decide, which failed with none, with a clock that was put back and under a new key, and caused [late-3](late-3-a-bad-reading-was-taken-for-a-mark.md).
A mark is now an update of its own, `{"key": K, "mark": "stale"}`. The node writes the value that it shows, with the tag and the time of the write that gave it (`state/mark.rs`). When the author or a reader meets
a value that came after that write, and that the mark had not seen, the mark moves to it.

**Tests.** The cases `backup_written_back_while_the_holder_is_away` and `backup_with_no_source_time_written_back`, and those of `replication/marks.rs`.

**Cost.** A field in the API, a flag in a packed source, and about 20 bytes for each mark. A node or a token that has no room for those writes a mark that can't move, as the lesser harm.

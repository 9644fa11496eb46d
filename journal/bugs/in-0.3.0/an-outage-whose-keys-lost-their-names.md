# An export missed the outage of keys whose names were dropped

**Promise.** `gaps` are the spans in which updates may be missing.

**How it showed.** It came from [reading the code](../../design/history-guesses-no-coverage.md#outages). An export finds the outage that its span ends in by the keys that changed later. A compaction, or a join of large disks, drops deleted keys' names.
If the deletion came over some 9,000 updates after the span, the export listed no gap.

**Fix.** `history/lost_names.rs`. An author with a bridge signs, as it drops names, a Bloom filter of their first folders and the date of the last deletion. An export that may name such a folder, and ends before that date, reads all updates up to it.
If it can't within its ten seconds, or some of those updates can't be had, the whole span is a gap.

| Option that lost, by argument | Why |
|---|---|
| List a gap for every earlier span | An author whose keys come and go would have no old export without a gap. The filter spares its other folders, and the reading spares recent spans. |
| Sign each outage as it ends | A bridge that restarts ends one outage for each key, over minutes, and each batch would rewrite the fact. |
| Ask the author for its keys' state at the span's end | It is exact, but needs a new question that 0.3.0 can't answer. |

**Cost.** An old export of a busy author's folder with lost names waits ten seconds and lists a gap that may be needless. What 0.3.0 dropped left no trace, so the fault remains for spans before a compaction by that release.

**Tests.** `an_export_reads_on_to_the_last_deletion_in_a_folder_whose_deleted_names_were_dropped`, and `history_coverage.export_lists_the_outage_of_a_deleted_key_whose_name_was_dropped`, in which the span before the outage must still have no gap.

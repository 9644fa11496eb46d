# bridges-10: four smaller faults of the bridge and the API

A tester of the bridges found them, on real processes.

| Case | Cause | Fix |
|---|---|---|
| `plants_word_under_another_spelling_after_a_restart` | A word was filed under the plant's spelling, which `--turbine` reported too, with another connection. The node saw gap after gap, and no `true` was passed on. | Words are filed under the register's spelling first, and no name is reported twice. |
| `stale_after_outlives_its_setting` | A key keeps its age limit, and none was sent once `--stale-after` was taken away. | A reading with a time is sent with the usual 15 minutes. |
| `malformed_message_with_a_null_is_dropped_in_silence` | Beside a null, any error was taken for "only nulls". | That error has a type, and the others are counted. |
| `misspelt_platform_in_a_row` | The register's rows took unknown fields, for the sake of CSV files. | They refuse them, and the CSV reader leaves such columns out itself. |

**Cost.** A bridge's reading with a time replaces an age limit that someone gave the key by hand. Use `--stale-after` for that.

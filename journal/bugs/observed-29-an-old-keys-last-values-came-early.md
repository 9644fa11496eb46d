# observed-29: after a second new key, a part of the old key's last batches showed before the rest

**How it showed.** In the case `mix`, with seeds 303545994 and 4711. For a few seconds after an ordinary change of key, other nodes showed values from batches of which they showed nothing else.
The fixer of outside-22 found it, by that case.

**Cause.** The new key had left a tombstone for a value of the first key's, in a cell with no time. [readings-1](readings-1-a-backups-writes-under-a-later-key.md)'s fix took that cell for an older write,
and wrote the second key's value again. That spread before the second key's own snapshot, which waited for its vouch.

**Fix.** A value is carried over only if a later key hides it (`replica/carry.rs`).

**Test.** `an_ordinary_change_of_key_writes_no_value_again`, and the case `mix`.

**Cost.** None.

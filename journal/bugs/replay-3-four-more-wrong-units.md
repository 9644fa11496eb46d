# replay-3, -4 and -7: four more ways in which a `fleet/` reading got a wrong unit

**How it showed.** A tester of the fixes for units and repeats found them.

- **3.** After a lost disk and a new key, a reading took another member's unit that the old key had long replaced.
- **4.** A repeat of the batch that had given the unit took it away, if a bare reading followed. In **7** it gave it anew, over another member's.
- **7** also: a backup was given a unit, and then a third key. It got that of the key between.

**Cause.** A copy did not follow a former key's branch once it had met another member's write. A repeat's [tombstone for its words](what-a-cell-says-of-a-unit.md) outlived it. And what a backup had been given was held
only against a branch of the present key.

**Fix.** The copy follows if the author gave that word last of all members. The tombstone goes with the repeat. And a branch of any later key will do (`replica/words.rs`, `replica/refold.rs`).

**Tests.** The last four of `replication/units.rs`.

**Cost.** None.

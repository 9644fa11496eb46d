# disks-5: one flipped bit in the archive had a live node deny final decisions

**How it showed.** A live node that lacked no entry answered 404 for 76 of 1,200 final lockouts. After other flips,
nothing new could be read back. The review of d77cf73 found it.

**Cause.** The census finds ids by a scan, and a reader by a lookup. A bit in one of SQLite's inner pages misleads
lookups alone, so the index was called sure.

**Fix.** The database looks up every row that it scans or writes. If one is not found, it is held in memory and the file
is salvaged. It also counts failed reads and salvages, and the archive takes its census again after either, before it
denies an id. Reads now wait for a salvage, where they used to find nothing. A flip may also come after the census,
and mislead with no error. So the archive counts its ids in memory by their first two bytes, and denies none unless a
scan still finds as many of its like.

**Tests.** The case `a_final_decision_is_not_denied_after_one_bit_of_the_archive_has_flipped`,
`after_any_flip_what_a_scan_finds_and_what_is_put_can_be_looked_up` and
`an_id_that_is_lost_after_the_census_is_not_denied`.

**Cost.** One more lookup for each row that is scanned or written, off the voting thread. The archive's reads stand
still during a salvage. The counts take 256 kB, and each denial scans one 65,536th of the ids.

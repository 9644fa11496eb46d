# operator-1, K36: setting the time accounted for missing people

**How it showed.** After `set-time`, old sightings outranked locks, a replaced drill came back with its count, and a roll call lapsed. An independent tester of the operator's tools found it.

**Cause.** Locks, sightings and roll calls were each moved in another way, or not at all, and then compared.

**Fix.** No count reads a date, and no roll call lapses. The code that redated declarations is gone. Sightings that do not name each other are both shown, which also covers a sighting that a frozen machine dated late. See [the design](../../design/the-muster-by-what-was-seen.md).

**Test.** `no_clock_stall_or_setting_of_the_time_changes_a_count`, and the five stories of the time in `tests/cases/muster_through_recovery.py`.

**Cost.** A sighting at a node that rebooted in a cut never gets its true time, and is labelled "some time after". A forgotten drill stays open.

# record-9

Found by an independent tester of loaded fleets under faults.

**How it showed.** A node that has just started shows a dead bridge's value as good, if that platform's disk has failed.

**Cause**, from reading the code of 0.2.0. By the code: p001 can't save a new list of sessions, so only its signs say that the list is outdated. `sources_heard` (`crates/node/src/presence/mod.rs:375`) believes the list of any member that it hears, though it has no sign of that member.

**Fix.** As for [leads-16](leads-16-dead-bridges-reading-is-good-after-its.md). A sign that says that a list is outdated now stands until a later one says otherwise, where it lapsed after 30 s.

**Cases.** `loaded_fleets.a_dead_bridges_value_behind_a_failed_disk`.

**Cost.** As there.

# week-11

Found by an independent tester of a first week by the manual.

**How it showed.** `log --crew` lacks the ends of that crew's locks, and its past changes with the register.

**Cause**, from reading the code of 0.2.0. api/search.rs:57 knows only `lock_on` and `lock_off`, and :96 takes the members from today's register.

**Fix.** `api/traces.rs` follows a lock-off or an override back to each lock that it ends, and gives it the crew that was aboard when that went on. The order alone settles that.

**Test.** `first_week.the_record_of_a_crew_has_the_end_of_each_of_its_locks`, `a_crew_boards_is_relieved_loses_its_vessel_and_is_overridden`.

**Cost.** An override reads the order back to its locks. A lock that went on while its person's crew was not aboard still goes by today's register, since no entry says whose crew they were in.

**A second fix.** Under rules 7 the entry does say so, in `own_crews`, and the record goes by that. Only entries of rules 6, which can't change, go by today's register. The test is `old_disks.lock_goes_to_the_crew_that_its_owner_joins_later`. It costs a few bytes in each such entry.

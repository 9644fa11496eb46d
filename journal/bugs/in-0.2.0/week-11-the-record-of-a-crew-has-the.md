# week-11

Found by an independent tester of a first week by the manual.

**How it showed.** `log --crew` lacks the ends of that crew's locks, and its past changes with the register.

**Cause**, from reading the code of 0.2.0. api/search.rs:57 knows only `lock_on` and `lock_off`, and :96 takes the members from today's register.

**Open.** `week_cases.the_record_of_a_crew_has_the_end_of_each_of_its_locks`.

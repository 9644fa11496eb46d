# week-24

Found by an independent tester of a first week by the manual.

**How it showed.** `doctor` finds nothing wrong while a backup runs beside its original.

**Cause**, from reading the code of 0.2.0. cli/doctor.rs never reads `observed_twin`, nor `observed_late_authors`. **Cure:** a check for each alert of a node.

**Fix.** Its check `key` fails for a twin, and notes late updates under a retired key.

**Test.** `first_week.doctor_and_a_backup_that_runs_beside_its_original`.

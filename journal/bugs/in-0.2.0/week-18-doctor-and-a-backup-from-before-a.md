# week-18

Found by an independent tester of a first week by the manual.

**How it showed.** A backup from before a new key does not start, and the guide, the node and `doctor` each give a wrong remedy.

**Cause**, from reading the code of 0.2.0. cli/doctor.rs:87 looks for the key in genesis, and not in the newest roster. node `log.rs:78` has one message for both.

**Open.** `week_cases.doctor_and_a_backup_from_before_a_new_key`.

# week-18

Found by an independent tester of a first week by the manual.

**How it showed.** A backup from before a new key does not start, and the guide, the node and `doctor` each give a wrong remedy.

**Cause**, from reading the code of 0.2.0. cli/doctor.rs:87 looks for the key in genesis, and not in the newest roster. node `log.rs:78` has one message for both.

**Fix.** `doctor` looks for the key in the newest roster. It and the node say in the same words that the key was replaced, and what to do. So does the guide.

**Test.** `first_week.doctor_and_a_backup_from_before_a_new_key`.

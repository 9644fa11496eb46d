# week-16

Found by an independent tester of a first week by the manual.

**How it showed.** `doctor` finds nothing wrong when the API's certificate has expired.

**Cause**, from reading the code of 0.2.0. cli/doctor.rs:122 only loads the files, and :330 turns verification off.

**Open.** `week_cases.doctor_and_a_certificate_that_has_expired`.

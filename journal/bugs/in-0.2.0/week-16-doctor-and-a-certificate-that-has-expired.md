# week-16

Found by an independent tester of a first week by the manual.

**How it showed.** `doctor` finds nothing wrong when the API's certificate has expired.

**Cause**, from reading the code of 0.2.0. cli/doctor.rs:122 only loads the files, and :330 turns verification off.

**Fix.** `doctor` checks the certificate's dates, and gives two weeks' notice. The node warns as it starts, and gives the end of the one that it serves as a metric. So there is an alert, and `doctor` also sees a file that was renewed with no restart.

**Test.** `first_week.doctor_and_a_certificate_that_has_expired`, `the_doctor_fails_an_expired_certificate_until_the_node_serves_a_new_one`.

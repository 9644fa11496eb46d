# week-17

Found by an independent tester of a first week by the manual.

**How it showed.** `doctor` calls a node live that can't start, if the demo has its port.

**Cause**, from reading the code of 0.2.0. cli/doctor.rs:330 believes whatever answers at `api`. **Cure:** check that it is this folder's process.

**Open.** `week_cases.doctor_and_another_node_on_its_port`.

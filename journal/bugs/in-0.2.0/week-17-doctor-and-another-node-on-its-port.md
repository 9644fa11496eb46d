# week-17

Found by an independent tester of a first week by the manual.

**How it showed.** `doctor` calls a node live that can't start, if the demo has its port.

**Cause**, from reading the code of 0.2.0. cli/doctor.rs:330 believes whatever answers at `api`. **Cure:** check that it is this folder's process.

**Fix.** The metrics have a checksum of the folder's device and inode, and `doctor` believes only a node with its own. A key or a name would not tell a backup from its original.

**Test.** `first_week.doctor_and_another_node_on_its_port`.

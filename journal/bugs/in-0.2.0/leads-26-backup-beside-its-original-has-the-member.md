# leads-26

Found by an independent tester of suspected faults.

**How it showed.** The guard against twins fails if the original reaches only half of the fleet, and the member is expelled.

**Cause**, from reading the code of 0.2.0. `node/src/voting/twin.rs:57` needs over two thirds of the links to be lost.

**Open.** `leads_cases.backup_beside_its_original_has_the_member_expelled`.

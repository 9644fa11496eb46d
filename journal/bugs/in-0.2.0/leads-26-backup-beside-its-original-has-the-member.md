# leads-26

Found by an independent tester of suspected faults.

**How it showed.** The guard against twins fails if the original reaches only half of the fleet, and the member is expelled.

**Cause**, from reading the code of 0.2.0. `node/src/voting/twin.rs:57` needs over two thirds of the links to be lost.

**Fix.** A third of the links will do while the key is seen to sign elsewhere, and then a single one. An event of its own from after it was cleared makes a copy abstain too, however late.
Liars can so keep a restored node from voting for about two minutes after each old event of its own that they show it.

**What is left.** An original that is wholly cut off looks like one that is gone, so its copy votes. When it returns, both may sign one round before either hears of the other.

**Test.** `suspected_losses.backup_beside_its_original_has_the_member_expelled`.

# votes-5: a true event under a former key kept a new machine from voting

**How it showed.** A liar replayed to a member's new machine an event that its old one had signed. The node took its disk for an old one, so could take no
part in a roll call, and a fleet that needed its vote never decided again. The review of d77cf73 found it.

**Cause.** Any sum that listed the member counted as this node's own, under whichever key.

**Fix.** It counts only if the member's key in that epoch is this node's. A node signs under no other, so no other can show that it is about to sign twice.

**Test.** `a_true_event_under_a_members_former_key_does_not_keep_its_new_machine_from_voting`.

**Cost.** None.

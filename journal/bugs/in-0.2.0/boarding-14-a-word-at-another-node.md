# boarding-14: with no register, a word at another node hid the plant's silence

**Found by** an independent tester of boarding and permits.

**How it showed.** The plant's word came through p001, and was repeated by hand at p002. p001 was then cut off with a `false`, and the turbine stayed safe.

**Cause.** Readers listen for the silence of the last word's author alone.

**Fix.** Under rules 7 a member's word is refused while another's stands, unless it is a plant's and that one was by hand.

**Tests.** `bars::with_no_register_no_word_hides_another_members`, `boarding_cases.word_at_another_node_of_a_trial_fleet_hides_the_plant`.

**Cost.** To take over from a dead node, say NOT isolated first.

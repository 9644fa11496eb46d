# state-6

Found by an independent tester of observed state and history.

**How it showed.** A dead bridge's set of alarms is not stale unless that bridge was its last writer.

**Cause**, from reading the code of 0.2.0. a set's session is that of its one latest `Set` entry (observed/view/reading.rs:232), and a write with no session replaces that entry (state/cell.rs, `Op::Insert` and `Op::Remove`).

**Fix.** A set rests on the session of every author's part, and `stale_authors` names the silent ones. A departed author counts only while an element of its stands, or it wrote last. A write with no session keeps the tie. Also `a_set_rests_on_every_bridge_that_has_a_part_in_it_whoever_wrote_last`.

**Cases.** `state_cases.a_bridges_set_turns_stale_though_an_operator_has_removed_an_element`, `state_cases.a_shared_set_is_stale_when_one_of_its_bridges_dies`.

**Cost.** A retired bridge's set is stale until it is deleted. Within a batch, updates that keep a tie are listed after the other keys'.

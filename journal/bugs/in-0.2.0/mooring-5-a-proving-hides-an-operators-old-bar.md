# mooring-5: a proving hides an operator's bar from before rules 7

**Found by** an independent tester of decisions, disks and keys.

**The promise.** No plant overrules a person's NOT isolated, and its bar outlasts provings.

**How it showed.** Under rules 6 an operator said NOT isolated. The turbine was proved dead and released. After the move to rules 7, the plant alone made its next lockout safe to board. With no proving, the plant is refused.

**Cause**, from reading the code. `to_say_again` in `api/old_bars.rs` takes a proving for an answer, though it only suspends a bar.

**Open.** It no longer does, and that was not enough. Rules 6 delete the bar at a proving, and the node looks only for turbines that have one.

**Test.** `mooring_cases.operators_retraction_and_a_proving_from_before_rules_7`.

# mooring-5: a proving hides an operator's bar from before rules 7

**Found by** an independent tester of decisions, disks and keys.

**The promise.** No plant overrules a person's NOT isolated, and its bar outlasts provings.

**How it showed.** Under rules 6 an operator said NOT isolated. The turbine was proved dead and released. After the move to rules 7, the plant alone made its next lockout safe to board. With no proving, the plant is refused.

**Cause**, from reading the code. `to_say_again` in `api/old_bars.rs` takes a proving for an answer, though it only suspends a bar.

**What failed.** To stop taking a proving for an answer was not enough. Rules 6 delete the bar at a proving, and the node looked only for turbines that had one. Nor could any looking back have done:
release 0.2.0 signs an operator's NOT isolated just as it does a plant's, and a plant could always speak before the node had (yard-4).

**Fix.** One rule of the ledger takes the place of `api/old_bars.rs`. With its first verdict under rules 7, it lists as *unchecked* each turbine that has a platform or a bar. Such a turbine needs a word, and takes none from a plant until it has had one by hand.
That is the rule for a lost disk too, and for the same reason: a person's NOT isolated may be missing. It also ends the lead that a plant's `true` answers `disk_lost` after the upgrade, for every lockout that begins under rules 7.

**Tests.** `upgraded::no_plant_lifts_an_operators_retraction_whatever_rules_6_made_of_it`, `old_disks.operators_retraction_and_a_proving_from_before_rules_7`.

**Cost.** One word by hand for each turbine, once. An operator's bar from rules 6 is lifted by that word, with no supervisor's signature: the ledger can't tell it from the bar of every running turbine.

**What is left.** A lockout that rules 6 call safe stays so until it ends or is retracted. To void those would raise an alarm under every crew at work. Rules 6 themselves can't change: `nor_does_a_plant_lift_one_while_the_fleet_is_on_rules_6` is expected to fail.

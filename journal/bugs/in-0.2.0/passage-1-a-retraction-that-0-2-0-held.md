# passage-1: a NOT isolated that 0.2.0 held while rules 7 came in

**Found by** an independent tester of the upgrade.

**The promise.** Under rules 7, no plant lifts an operator's NOT isolated.

**How it showed.** In a real fleet of five with no register, an operator said NOT isolated at a node of 0.2.0 that was cut off. The rest brought in rules 7.
That node came back and was upgraded, and its NOT isolated became final. A plant's `true` then made the turbine safe to board. If it is final before rules 7, the plant is refused.

**Cause.** Release 0.2.0 signs an operator's NOT isolated as it does a plant's. Rules 7 allow for that by the list of [unchecked turbines](mooring-5-a-proving-hides-an-operators-old-bar.md),
but `open_annex` fills that only once. With no register, it takes only the turbines that are barred then. With a register, the same story held.

**Fix.** An unmarked retraction from a member that has yet to announce rules 7 makes its turbines unchecked. Such a member announces them once it runs them and has no retraction pending, so none is ordered behind that.
To go by a proposal's date would miss what 0.2.0 signs in its cut after the rules came in. To mark plants' retractions would change what every healthy node signs.

**Cost.** One announcement from each member that the rules came in without, or that joins later. If its plant says NOT isolated before that is final, the turbine needs one word by hand.
In a fleet that was founded on rules 7, a member that announces them all the same has each of the others do so once, at that same cost.

**Test.** `passage_cases.operators_retraction_that_0_2_0_holds_through_rules_7`, and `upgraded::nor_one_that_comes_from_a_member_that_has_yet_to_announce_rules_7`.

# yard-4: an operator's NOT isolated from before rules 7

**Found by** an independent tester of the operator's tools.

**The promise.** A NOT isolated with an `operator` token is a person's, and no plant lifts it. The known exception is a fleet that is still on rules 6.

**How it showed.** With every node upgraded, an operator said NOT isolated. The stewards then passed `rules 7`. After that, the plant's `true` lifted the bar, and the turbine was safe to board.

**Cause.** `Work::speaker` records no person under rules 6, so the bar stays a plant's for good. The guide does not ask for it to be said again.

**Fix.** See [mooring-5](mooring-5-a-proving-hides-an-operators-old-bar.md). A bar that a survivor brought to a fleet on rules 6 becomes a person's as rules 7 begin.
The first fix had each node look back through the order and say again what its operators had said. A plant could speak in the second or two before that was final.
To call every old bar a person's would have had each running turbine's next lockout begin in alarm.

**Tests.** `upgraded::nor_with_the_first_verdict_of_rules_7_in_a_fleet_with_no_register`, `kept_through_refounding.operators_retraction_from_before_rules_7`, `kept_through_refounding.dark_survivors_bar_from_before_rules_7`.

# yard-4: an operator's NOT isolated from before rules 7

**Found by** an independent tester of the operator's tools.

**The promise.** A NOT isolated with an `operator` token is a person's, and no plant lifts it. The known exception is a fleet that is still on rules 6.

**How it showed.** With every node upgraded, an operator said NOT isolated. The stewards then passed `rules 7`. After that, the plant's `true` lifted the bar, and the turbine was safe to board.

**Cause.** `Work::speaker` records no person under rules 6, so the bar stays a plant's for good. The guide does not ask for it to be said again.

**Fix.** Once rules 7 are in, each node looks back through the order, and says again what its own operators said and no word has answered (`api/old_bars.rs`). A plant can still lift it in the second or two before that is final, and is then overruled.
So does a survivor that brought a person's bar to a fleet on rules 6.
To call every old bar a person's would have had each running turbine's next lockout begin in alarm.

**Test.** `yard_cases.operators_retraction_from_before_rules_7`.

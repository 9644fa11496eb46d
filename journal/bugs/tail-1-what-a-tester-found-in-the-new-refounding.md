# tail-1 to tail-9: what a dark survivor could not bring, and what a hold hid

**How it showed.** A tester set about [refounding-1](refounding-1-the-order-is-kept.md), on real processes. All but the first were new with it.

| | What happened | Cause | Fix |
|---|---|---|---|
| 1 | A dark survivor that had a later roster certified could never join, and nobody was told of its crews. | [rosters-1](rosters-1-a-refounding-forged-with-retired-keys.md) refused every draft from before that roster. | It takes one that owes nothing to what has been replaced. Its chain must be the node's, over a third of the newest roster must have attested under their present keys, and the newest stewards must approve. A node that still can't adopt lists what it has. |
| 2 | A revocation was lost, and the key signed. | Its author had missed the verdict and signed it again, so it expired. | A revocation always goes as it was signed, and after its node's restores. |
| 3 | Those who ended a hold signed, and were told, that nobody was aboard and the turbine might start. | A hold was ended by a release, a clear, a lock-off or an override. | It has a decision of its own, which names the hold whole. Those four are refused, and records say `hold`. |
| 4 | A held crew raised no `not_isolated`, `vessel_dark` or `overdue`. | Alarms looked at the dispatch and the locks alone. | They look at holds too, which keep when they are due. Bridges name a held crew. |
| 5 | Restores were dropped if their author was lost before they were ordered. | Nobody saved another's. | Holders log them, and bring them as their own to the next fleet. |
| 7 | A replaced key still signed, if the controllers' keys were replaced after it. | Keys were made void by name, and theirs went first. | They go in the old order. |
| 8 | A survivor signed the release of a turbine whose crew it was restoring, which was free for seconds. | Only what a restore enclosed was a rival, and not once that had expired. | At every node that has heard of it, a restore bars a release, a clear, a crew and an override there, and the turbine is not safe to board. |
| 9 | In a trial fleet, a newcomer could end the holds of a member whose admission was left out. | It was given that member's id. | Such a hold is nobody's, so only the stewards end it. |

**Tests.** The last cases of `rosters.py`, from `a_dark_survivor_that_saw_a_change_of_roster_brings_its_crew` on, and `one_from_before_a_certified_roster_must_owe_nothing_to_the_key_that_was_replaced`.

**Cost.** A change of the rules, and of a motion's file.

**What was left** is now in [tail-7](tail-7-what-can-not-be-proven-is-doubted.md), and at the end of [refounding-1](refounding-1-the-order-is-kept.md).

# The upgrade from 0.3.0 ends each `unheeded` alarm

**How it shows.** Rules 7 refuse an operator's NOT isolated, and release 0.3.0 raises `unheeded`. The fleet is upgraded and moves to rules 8. The plant then makes the turbine safe, with no alarm.
Release 0.3.0 also calls that turbine safe, but shows the alarm beside it for twelve hours. The case is `site_changes.not_isolated_that_rules_7_refused_is_not_forgotten_in_the_upgrade`.

**Cause.** Release 0.3.0 found refused words by reading its archive. [The alarm now comes from the ledger](../../design/any-members-not-isolated-counts.md#unheeded-moved-into-the-ledger),
and a ledger of rules 7 keeps no refusals. We removed the reader, and did not provide for the alarms that stand at the move.

| Option | Why it was not taken |
|---|---|
| Have the ledger keep refusals under rules 7. | That changes the ledger's hash, on which both releases must agree. |
| After the move, take every turbine's first word only by hand. | Every turbine pays for a rare fault, and whoever gives the word still does not learn of the refusal. |
| Keep the reader of 0.3.0 for older rules. | It is 350 lines for one night, and it only warns. The turbine would still be safe. |
| Hold back the move until no such alarm stands. | Nobody boards until the move, and any member could cause an alarm every 12 hours. |
| Only the node that took the word says it again, and notes that on its disk. | This was the first design. A plant can answer before the repeat is final, and a dark or removed node repeats nothing. |

**The fix: the turbine's platform says the refused word again.** Rules 8 grant what rules 7 refused, so the word becomes a real bar. The code is in `node/old_refusals.rs` and `archive/refusals.rs`.

1. A node that is live under rules 8, within twelve hours of the move, reads the last twelve hours of the order backwards. It fetches any part that its archive lacks.
2. It picks each refused NOT isolated that no later word has made good.
3. The turbine's platform proposes each again by name, as a person's if the first was. So does the node that took a person's word, since the platform may be dark. The first active member stands in for a node that was removed.
4. A word that names no row is refused again, and so raises `unheeded` from the ledger.

Every word of isolation comes from the platform, and the platform objects to all lockouts until its search has ended. So no plant can get in first.
Nothing is saved: the next start finds the repeat in the order. No verdict or message changes.

**Cost.** A turbine may get two repeats. For twelve hours after the move, a platform that restarts has its turbines `unknown` until it is live and has read that much of the order.
A proving is not held back while both the platform and the node that took the word are dark.

Four simulated stories in `stories/old_rules.rs` hold this, with restarts and a lost disk. The case above now holds too, with the program of 0.3.0 (one run).

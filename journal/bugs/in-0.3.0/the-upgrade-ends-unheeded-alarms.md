# The upgrade from 0.3.0 ends each `unheeded` alarm

**This is open.** The design below has not been built.

**How it shows.** Rules 7 refuse an operator's NOT isolated, and release 0.3.0 raises `unheeded`. The fleet is upgraded and moves to rules 8. The plant then makes the turbine safe, with no alarm.
Release 0.3.0 also calls that turbine safe, but shows the alarm beside it for twelve hours. The case is `site_changes.not_isolated_that_rules_7_refused_is_not_forgotten_in_the_upgrade`.

**Cause.** Release 0.3.0 found refused words by reading its archive. [The alarm now comes from the ledger](../../design/any-members-not-isolated-counts.md#unheeded-moved-into-the-ledger),
and a ledger of rules 7 keeps no refusals. We removed the reader, and did not provide for the alarms that stand at the move.

| Option | Why it was not taken |
|---|---|
| Have the ledger keep refusals under rules 7. | That changes the ledger's hash, on which both releases must agree. |
| After the move, take every turbine's first word only by hand. | Every turbine pays for a rare fault, and whoever gives the word still does not learn of the refusal. |
| Keep the reader of 0.3.0 for older rules. | It is 350 lines for one night, and it only warns. The turbine would still be safe. |

**The design: say the refused word again.** Rules 8 grant what rules 7 refused, so the word can become a real bar.

1. When a node is first live under rules 8 with a folder from an earlier release, it reads the last twelve hours of the order before the move. It fetches any part that its archive lacks.
2. It picks each refused NOT isolated of its own that no later person's NOT isolated of that turbine has made good.
3. It proposes each again by the turbine's name, as a person's if the first was, with the first's id as the reason. One that names no row is refused again, and so raises `unheeded` from the ledger.
4. It notes on its disk that it has done so. A crash before the note only repeats a NOT isolated, which costs one more word.

No verdict or message changes. Two gaps would remain. A plant can answer in the seconds before the repeat is final, so a platform should give no word until its own scan has ended, and other nodes' scans can still be later.
And a node that has been removed repeats nothing, so the live member with the lowest id should repeat the words of removed members.

**Until then,** answer every `unheeded` alarm before the upgrade, as the changelog says.

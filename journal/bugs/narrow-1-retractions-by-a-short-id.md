# narrow-1 to narrow-5: a retraction by the first digits of an id took nothing back

**How it showed.** A tester set about the fix of [ledger-4](ledger-4-a-retraction-by-a-short-id.md), on real processes. In each, a turbine stayed safe to board after `isolated: false` with eight digits of its lockout's id.

| | What happened | Case |
|---|---|---|
| 1 | The command took digits that its node did not list for a turbine's name, and exited 0. | `command_retracts_by_a_short_id_in_a_cut`, and the next |
| 2 | At another platform it was final, and took back that platform's own turbines. | `short_id_retraction_at_another_platform` |
| 3 | Early in a cut it got 404, and nothing was sent. | `short_id_retraction_early_in_a_cut` |
| 4 | It was refused as `no_such_lockout` after that lockout was final. | `short_id_retraction_of_a_pending_lockout`, and the next |
| 5 | The node that had saved it went on giving permits, until it had fetched the lockout's entry. | `short_id_retraction_and_permits` |

A second tester found the first of them too, as bridges-9.

**Cause.** A node signs such digits with zeros after them, but only its archive knew what that meant. The ledger took the padded id for one that had ended.

**Fix.** A short id is now treated as a whole one is. The ledger matches it against the live lockouts, and a node against those that are pending. A node that can't place the digits always signs them.
The command sends digits as an id unless they name a turbine that its node knows. With no register it sends them as a name too, since any name will do there.

**A regression, mended (record-2).** Another tester found that the first form of this fix asked the wrong route whether digits were a name. The command then retracted nothing by the id of a live lockout.
The cases `command_retracts_by_the_id_of_a_live_lockout` and `name_that_could_be_an_id` show it.

**Cost.** A change of the rules. Mistyped digits no longer get 404. Like a mistyped whole id, they take back the word for all of that platform's turbines, or are refused by the order if there is no register.

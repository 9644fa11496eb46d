# A `false` that a change of the site loses

Rules 8 and the one gate for "safe to board" were meant to leave no wrong "safe". Someone who had written neither then tried to break both, on real processes, with the
changes and slips of an ordinary site. The stories are in `tests/cases/site_changes.py`. Each figure is from one run at b808efd8, and each control held.
All are mended by now: see [a word between two repeats](a-word-between-two-falses.md) and [the upgrade](the-upgrade-ends-unheeded-alarms.md).

## What broke

| Story | What showed | Cause |
|---|---|---|
| T042 is renamed while its bridge runs, and its plant keeps its topic. | A word by hand stayed safe through 13 s of the plant's `false`. | The bridge never forgets a name. So the topic passes for a turbine's and retracts no sibling, and the node refuses the name. |
| A turbine with no platform is proved dead, and its plant says `false` to a bridge that names it. | The proving stayed safe. | The node refused the `false` as another platform's. |
| A bridge names T042, but has the address and a token of another platform. | A word by hand stayed safe. | The same refusal. It is there for brokers that platforms share, and can't tell those from this slip. |
| A turbine moves, and both platforms share a broker. | The plant's `true` never made the turbine safe. | The former platform signs the plant's `false` for 30 days, and rules 8 took that for a person's bar. |
| A turbine moves, and its plant says `false` every 9 s at the former platform. | Each of three words by hand was safe for about 5 s, with 12 permits in all. | Only the row's platform can speak against a word in its signs. The former platform's bridge, once restarted, waits for the next repeat. |
| The broker restarts while the plant says `false` every 9 s. | Four words by hand gave 18 permits. | The bridge forgets the plant's last `false` with its connection. |
| The same, with the `false` at `T042/breaker` and a `true` at `T042`. | Three restarts gave 8 permits. | The bridge also forgets the `false` of other topics. |
| Rules 7 refuse an operator's NOT isolated, and the fleet is upgraded. | The plant made the turbine safe with no alarm. Release 0.3.0 says safe too, but with `unheeded`. | The ledger of rules 7 keeps no refusals, and the node no longer reads them from its archive. |

Commit 00d7079b mended the second and the fourth of these, and their cases now hold. So does the third's, since a node now signs the `false` of a turbine that its bridge reports by name.

Rules 8 also take two passkey answers that no browser makes: client data that is a JSON array of the right values, and extension bytes that are no CBOR.
The key's owner must still have signed the right challenge and origin, so neither lets anyone else sign. No test holds them.

## What held

The cases that were kept say most of it. These stories held too, and were not kept, since they need the programs of 0.3.0 and are slow:

- A dark node of 0.3.0 held a NOT isolated while the rest moved to rules 8 and began another lockout. It barred the turbine in five variants: by name and by id, with a key and with a token.
- A node of 0.3.0 did not call a turbine safe when its upgraded platform lost its bridge.
- Two nodes of each release agreed on 104 decisions of a drawn day under rules 7. Their own nodes turned the wrong requests away, so the order refused none, and this says little about refusals.

Two stories could not be told. A second bridge under the first one's name did not start, since a machine allows one bridge of a name. And the register refuses to move a turbine that is locked out.

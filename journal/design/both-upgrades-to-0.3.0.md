# Both upgrades to 0.3.0

**The question.** Do loaded fleets of 0.1.0 and 0.2.0 reach rules 7 by [the guide](../../docs/how-to/upgrades.md), with nothing lost and nothing wrongly safe?

An independent tester played these on 29d2cc09. Every figure is **real**, from development builds on one busy machine.

## The trial had fallen behind

`scripts/try-upgrade` began only on 0.1.0, stopped at rules 6, and ran no bridge. It could not pass either, since it waited for a turbine to be safe with no fresh word.
It now begins on either release, and brings in rules 7 while a vessel is still dark. Beside the load, an MQTT plant speaks for five turbines with crews on them.
One plant says `false`, and one falls silent as its platform is upgraded. From 0.2.0 with a register, two others contradict a person.

| From | Seed | Nodes | Options | Calls | Longest wait for a decision | Outcome |
|---|---|---|---|---|---|---|
| 0.1.0 | 12 | 10 | `--register --kills all` | 39,291 | 13 s at rules 6, 13 s at rules 7 | Clean |
| 0.1.0 | 13 | 13 | `--geo --kills all` | 66,006 | 20 s, 21 s | Clean |
| 0.2.0 | 4 | 10 | `--kills some` | 24,179 | 14 s | Clean |
| 0.2.0 | 5 | 13 | `--register --geo --kills all` | 70,648 | 17 s | Clean |

The waits include the kills. Seeds 1 to 3 failed on faults of the trial itself, such as a check that nobody had asked for the bridge's words.
The packages were made from programs that had been built already, so the script's own steps of building were not run.

## Again after the last fixes

Another independent tester played both on 2ad29efc, with packages made in the same way. The plant's bridge had `TIDEWATCH_MQTT_DIRECT_PLANT`, as the guide now asks.

| From | Seed | Nodes | Options | Calls | Longest wait for a decision | Outcome |
|---|---|---|---|---|---|---|
| 0.1.0 | 21 | 10 | `--register --kills all` | 42,616 | 16 s at rules 6, 15 s at rules 7 | Clean |
| 0.2.0 | 22 | 10 | `--register --geo --kills all` | 51,804 | 20 s | Clean |

Nodes of 0.2.0 also took the new hidden facts. Two of them kept the fleet's digest and values through three stories of `tests/record/lives.py`, and through 67 setbacks of one clock.

## The cases that need an earlier release

All 12 that need 0.1.0 held. So did 11 of the 12 that need 0.2.0, and the other showed state-4, which was open. `doctor_passes_a_disk_that_has_turned_slow` and its control held.

## Do the two releases judge alike?

We played 171 other cases on fleets that 0.2.0 had founded, with the third node left on 0.2.0. A node stops if its ledger differs from the certified one, and none did.
Of those cases 35 failed or could not be played. They are written for rules 7 and new nodes, so we did not trace them.

## Played once by hand

Each of these held:

- A lost disk and a backup of 0.2.0, upgraded in a cut. Backups of both releases, put back after rules 7.
- Requests that were repeated under their keys after the upgrade, and again under rules 7.
- New keys among both releases, and for a node that was dark throughout. A new member of a fleet that began on 0.1.0.
- A refounding half way through the upgrade, and one after it with a survivor still on 0.2.0.
- A client of the public interface. No command or flag of either release is gone, and the API differs only as the changelog says.

## What was found

[passage-1](../bugs/in-0.2.0/passage-1-a-retraction-that-0-2-0-held.md) and [passage-2](../bugs/in-0.2.0/passage-2-an-old-member-is-listed-with-new-rules.md). Two leads were seen once, and have no case:

- A fleet that lost its quorum within a second or so of rules 7 was refounded on rules 6. `doctor` said so.
- Just after a start, `status` forecast eight million GB for the month. No budget acts on the first ten minutes.

Not tried: `apt`, systemd, the OPC UA bridge, passkeys, and fleets of over 13.

# The promises of 0.4.0

[The second check](the-promises-of-0.4.0-again.md) is of the last code. This is the first check from outside, of 5b3c5b91 in the `dev` profile.

[The list](../../tests/outside/PROMISES.md) was read again against the manual. L6, L14, D9 and T2 changed, and L17 to L19 and T10 to T12 are new. A new site, `control_room`, checks T10 and T11.
Whoever did this wrote [the whole wait](the-whole-wait.md), so L17 and L18 still need a stranger.

## The runs

Three fresh seeds ran side by side on real processes, while builds kept the machine's 32 cores at a load of up to 220. So the largest fleet was 40, and only the site `guests` had satellite links.

| Seed | Fleet | Sites beside it | Calls | Returns | Held | Broken | Blind | Had no cause |
|---|---|---|---|---|---|---|---|---|
| 383060313 | 13, with a register, 741 s | `control_room worksite persons mqtt opcua` | 196,995 | 352 | 103 | **3** | 0 | 1 |
| 981164501 | 13, with none, 802 s | `refounding upgrade office amnesia clocks guests` | 179,762 | 374 | 178 | **2** | 0 | 11 |
| 42465216 | 40, with a register, 516 s | `retention liars narrows interests historian` | 155,683 | 240 | 119 | 0 | 0 | 9 |

Every run falsifies its own record for each check, and calls the check *blind* if it passes the forgery. None did. A site's probes compare one answer with what was wanted, and are not forged.

**No check found a turbine wrongly safe, two crews on a lockout, two orders or a lost write.**

## What broke

| Promise | What happened | Verdict |
|---|---|---|
| T10 | A node on an empty disk took the last alarm's acknowledgement for the next alarm's, and did not page. | **A wrong answer.** [It is mended](../bugs/in-0.3.0/an-acknowledgement-covers-the-next-alarm.md) in e6828a11. |
| C16 | A guest on 64 kbit/s left its killed host in about 2 s, and then had no host for 14 s. The check allows 15 s for both. It had also lost a healthy host just before. | Open, and not traced. The site was clean when played again with the same seed on a quieter machine. |
| C5 | A node refused one write as `not_a_member`, 0.3 s after its removal was asked for and before that can have been ordered. | The node was right, as traced later from the code. It stops confirming writes once it hears a sound motion to remove it, since no other node could vouch for them, and the API's manual says so. The check excused that only once every request ordered before the removal had been sent. It now excuses exactly the time in which a granted removal was pending, with a near miss just before that. |
| T5 | Two `true`s of a plant never made the turbine safe, because the MQTT bridge took 70 and 90 s to connect. | The site gives one platform some 3,000 turbines, and a starting bridge compares their names in pairs: 15 s of processor in this build. 0.3.0 has the same loop. The names have since been indexed: with 3,204 turbines a real debug build subscribes after 0.1 s of processor where it took 17.6 s, and then uses 0.06 of a core where it used 0.17. The site was clean when played again with the same seed on a quieter machine. |
| T2 | A release by name in a cut was pending, where the site wanted an error. | The site was older than [a name in a cut](../bugs/in-0.3.0/week-28-a-name-in-a-cut.md). It now wants the release pending, the lockout that the name meant, and the release final after the cut. It is clean. |

## Stops and groups, tried by a stranger

Someone who wrote neither played 22 stories on five real nodes at 73a9a52f, by the commands of the manual, having also read the rules' code.

| What was found | |
|---|---|
| A stop of a group that waited in a cut did not cover a turbine that had left the group meanwhile. | **Wrongly safe** |
| Two live lockouts could have one group's name, and `isolated --group` then gave words for both strings. | **Wrongly safe** |
| A permit said "proved dead" of a turbine, when another part of its group had been proved. | A wrong answer |
| An override that took a lock off another part was missing from that part's record, and the muster kept the person there. | Two wrong answers |
| A stop that was repeated under its idempotency key after a resume was reported as final. | A wrong answer |
| `isolated --group --no-longer` sent nothing at a node that knew of no such lockout. Alike names of groups could not be locked out. | Work that was refused |

All were mended by ab384723, and their stories were played again there.

Nothing was wrong with fast and slow clocks, a stall followed by a power cut and a lost disk, or a stop whose node died. Nor was it with races of a release and a lock, withdrawals, replayed signatures, or an old backup.
Overrides that were overtaken, a proving that lapsed, MQTT plants on two parts, and a refounding with and without a dark survivor held too. No console, OPC UA plant, liar or mixed fleet was tried.

## What was not examined

No run examined B15 to B18, D25, L17 to L19, C13, C14, N1 to N4, K5, K9, O3, O9, O28, M3, M15, S2, S5, S7, T9 or T12. The sites `captured` and `demo` were not played.
The load never asks for a lockout with its crew, or for a boarding, so only the lab's checker and the simulator have judged those under load.

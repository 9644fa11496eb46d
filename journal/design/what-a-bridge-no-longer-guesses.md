# Retained copies, Sparkplug aliases and untimed readings

The MQTT bridge made three guesses in favour of a plant. Each gave a good reading that was wrong. Figures are from real processes and Mosquitto on one machine.

## A repeated retained payload is never new

A second broker sends all that it retains whenever its link returns. The bridge took three such copies at even intervals for a living sensor, so a link that flapped evenly kept a dead sensor good.
No better test of the intervals exists, since the two send the same bytes at the same times. So the guess is gone.

**Cost.** A sensor that retains a steady value with no time turns stale after `--stale-after`. It must add a time, or not retain.

**Tests.** `a_copy_over_a_link_that_flaps_evenly_is_never_new`, and `vouching.retained_copy_over_a_link_that_flaps_evenly_stays_stale`.

## Aliases are uncertain until a requested birth confirms them

Data by alias does not name its birth. The bridge believed the aliases of an edge node that had never answered a request for a birth. Now only a requested birth confirms aliases, and a request counts for 20 s, where it counted for ever.

**Cost.** An edge node that sends data by alias and answers no request is `uncertain` for good. The values in its births, and data with names, are still good.

**Tests.** `bridges.sparkplug_data_behind_a_lost_birth_that_leaves_no_gap_is_not_good`, and `aliases_of_an_edge_node_that_never_answers_stay_uncertain_through_its_restarts`.

### What stays a limit

These two histories give the bridge the same messages.

| The bridge hears | In the first | In the second |
|---|---|---|
| A birth, `seq` 0, that it asked for. Alias 1 is `RotSpd`. | The same | The same |
| Nothing | Nothing is sent. | The edge node is configured anew. A birth, `seq` 0, gives alias 1 to `Gas`, and the broker drops it. |
| Data, `seq` 1: alias 1 is 0. | The rotor has stopped. | There is no gas, and the rotor turns. |

These whole fixes were thought through, and none was built.

| Option | Why it fails |
|---|---|
| Confirm after the first datum | The confirming birth is followed by a first datum too, so the two histories begin again. Every datum would cost a birth, and none would be good. |
| Hold each datum back until the next birth gives the same aliases | The next birth is an hour away, or must be requested, as above. |
| Compare the datum's time or `bdSeq` with the birth's | Data has no `bdSeq`, a rebirth does not change it, and the lost birth's time is unknown. |
| Subscribe at QoS 1 | Sparkplug publishes births at QoS 0, and a broker does not raise that. |
| Read `$sparkplug/certificates`, where some brokers retain the last birth | Mosquitto has no such topic, and a birth that never reached the broker is not there. |
| Call all data by alias `uncertain` | No healthy edge node that uses aliases would ever be good. |

To ask for a birth after every unrequested one, even with aliases that were confirmed before, would narrow the limit a little more. But an edge node sends its stored history right behind that birth, and all of it would be `uncertain` after each reconnection.
The bridge asks for a birth every hour, which bounds the harm.

## An untimed reading has an unknown age (closing-5)

A reading with no time waited 45 s in a second broker, and was then fresh under a limit of 20 s.

| The bridge hears | In the first | In the second |
|---|---|---|
| `0` at `scada/gas`, now | The sensor has just sent it. | The sensor sent it in a cut between two brokers, and has died since. |

To look for a difference, two Mosquittos were joined by MQTT 5 and cut for 21 s, once. A subscriber printed every flag and property.

| Sought | Found |
|---|---|
| A flag or a property on the late message | None. It differed from a prompt one only in its packet number. |
| What is left of its expiry interval | An interval of 100 s arrived as 80 s, and a message with 5 s was dropped. But only the plant can set an interval, and the bridge does not know the first figure. It is a remedy for plants, and no fix. |
| A notice of the link's return | `$SYS/broker/connection/NAME/state` turned 1, 5 ms before the backlog. Only Mosquitto sends that, it can be switched off, and it says neither which topics are behind that link nor where the backlog ends. A gateway that stores and forwards sends nothing. |
| A probe to the plant and back | The second broker forwards only the plant's topics, and in one direction. |

To call every untimed reading `uncertain` would doubt most healthy plants. So its quality stays, and the API says `age_unknown`, as do the command and the console.

**Tests.** `vouching.untimed_reading_that_waited_in_a_second_broker_has_an_unknown_age`, and the timed one beside it.

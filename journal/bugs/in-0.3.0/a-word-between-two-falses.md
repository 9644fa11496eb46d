# A word counted between two repeats of a plant's `false`

Three known issues and [one simulated story](nine-fresh-stories-of-boarding-fail.md) broke one rule: **no word or proving counts while a plant is saying `false`.**
The order holds only the first of a plant's repeats. So the rule depends on somebody who remembers that the plant goes on, and on readers who hear that *before* a word is final. Each fault lost one of the two.

| Fault | Who forgot |
|---|---|
| A moved turbine's plant says `false` at the former platform. A word at the new platform was safe for about 5 s, until the next retraction was final. | Only the row's platform could object in its signs. |
| An MQTT bridge restarts. A word by hand was safe until the plant's next repeat. So was a `true`, beside a `false` at another topic. | The bridge, which began with a connection and no memory. |
| A far node called a proving safe. | The reader, which let an objection lapse. |

A bridge that never forgot a moved turbine had the opposite fault. It retracted every word for ever if the plant's last message there was a `false`. After 30 days its bars counted as a person's.

## What changed

- **Whichever node hears the plant objects in its signs**, and readers heed any member's objection. That also covers a bridge at the wrong node, and a turbine with no platform. The sign's layout is unchanged.
- **A bridge that has just subscribed has no connection** for a plant that it has ever heard, until that plant speaks or 20 s pass. A lost broker already had this rule, but only after a `false`.
  The bridge's notes also say whether another topic had a `false`.
- **A running bridge drops a turbine that the register gives to another platform.** It reports such a turbine only while a `false` that the order has granted still counts.

## A bridge that is slower than the order

A full run of the checks later got one "safe" from the control of the broker's case. A word by hand answered the plant's `false` at the node, and only the bridge's next retraction undid that.
The bridge looks twice a second, so it nearly always came before the word was final. On a crowded machine it did not. A bridge that hung could have left the turbine safe for the ten seconds that its report counts.

The node had the fact all along, since each report says that the plant's last word is `false`. A word by hand now has a broken link to such a bridge from the start.
A unit test had asserted that such a word stands, and now asserts that it does not. `word_by_hand_gives_no_permit_after_a_plants_false_though_its_bridge_is_slow_to_retract` pauses the bridge. It got 6 safe answers and 6 permits before the change, and none after.

## What lost

| Option | Why not |
|---|---|
| The new platform withholds a word for 30 s after another node's bar. | It guesses how long a retraction takes, and does nothing for a proving beside a dark platform. |
| Only a platform that the turbine has left within 30 days may object. | It leaves the same 5 s for a bridge at the wrong node. It protects nothing either, since the order grants any member's NOT isolated. |
| Object whenever the node is asked to retract. | On a shared broker a node is asked of every neighbour's turbine, and refuses. Nothing would withdraw those objections. |
| The bridge saves whether the plant's last word was `false`. | The plant may have started while the bridge was down, and a broker that restarted has no queue. |
| After a restart, wait only if the order shows a bar. | The same, and a plant's `true` would wait 20 s after each restart. |

## Cost

A captured node can keep turbines `unknown` without a bar in the order, so `mass_bar` does not count them. Each answer names that node, and relays pass on 16 such objections at most.
A word by hand in the first 20 s after a bridge's restart must be given again, if the plant is silent.

## What no node can know

A former platform that is cut off can't object, just as its NOT isolated can't arrive. Nor can it object between a restart of both its node and its bridge and the plant's next repeat.
A bridge's very first start, or one that has lost its notes, knows of no plant to wait for. A word by hand then says that no plant is heard.

## Tests

Each of these cases of `site_changes.py` has a control.

| Case | Before | After |
|---|---|---|
| `moved_turbine_gets_no_permit_while_its_plant_says_not_isolated` | 3 safe answers | none |
| `word_by_hand_gives_no_permit_between_a_plants_falses_after_its_bridge_restarts` | 12 safe answers, 7 permits | none |
| `true_does_not_overrule_a_false_of_another_topic_when_the_bridge_restarts` | 17 safe answers, 15 permits | none |
| `former_platforms_running_bridge_lets_go_of_a_turbine_whose_plant_has_left` | the word was retracted | safe |
| `former_platforms_running_bridge_bars_no_turbine_that_left_over_a_month_ago` | barred as by a person | safe |

Each figure is from one run on real processes, on a busy machine. The last case first held on the old code too: a step of every clock does not move the fleet's time, so the month had not passed. It now has the stewards set the time, and checks that.

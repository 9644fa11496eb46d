# Nine of 2,500 fresh stories of boarding failed

`boarding 81000000 --count 2500` was run on the code with all eight cures. The stories are simulated. One showed a fault of the product, and eight a fault of the oracle.

## Seed 81000439: a proving counted while its plant said `false`

The shrunk story respells the turbine's row, and an OPC UA plant speaks. Both were wrong leads: they only set the timing. We printed which sign of the platform each node of the chain held.

| Second | What happened |
|---|---|
| 134 | The plant begins to say `false`. The platform objects in a sign every 3 s, and all five nodes hold each. |
| 172 | A new lockout is final. All five hold the platform's objection to it. |
| 173 | The platform's signs stop reaching the third node of the chain, which had them by pushes and so followed nobody. The two nodes behind it starve too. |
| 202 | The objection that those three hold is 30 s old, and lapses. |
| 203 | A proving is final. The last node says safe, and only now asks for the platform's sign. |

A reader asked for an overdue sign only if a word or a proving rested on it, which is too late for an objection. **A reader now asks for the next sign of every member that objects to a live lockout.**
The test is `a_proving_does_not_count_at_a_far_node_while_the_plant_has_long_said_false`. It fails with that one line taken out.

## Eight stories that were never safe again

In each, an MQTT bridge moves to a platform that has never had the turbine, and its plant's `false` is ordered from there. The manual says that only a supervisor answers such a bar, and the oracle demanded that the plant's word do so.
The product is right: otherwise the turbine's own plant would lift, within seconds, any bar that a script gave at another node.

The oracle was replaced by a stricter one.

- If the order has granted a bridge's retraction at a node that was never the platform, the healing gives a supervisor's word. The judge now also **forbids** safe on any lesser word.
- The rule `Running` held only provings, and only against the turbine's own platform. It now holds words too, against every node at which the manual says that a `false` counts.
- The simulated bridge with no `--turbine` reported every turbine by name, which the real bridge does not. It now follows its node's register. Five of the eight stories had such a bridge.

The test is `a_supervisor_answers_a_false_that_a_bridge_brought_to_the_wrong_platform`, with all eight seeds.

## Fresh stories after the fix

The goal was 50,000 stories of each oracle, and **it was missed**: the search had only the idle time of a busy machine. All ran on the code of the fix, before that day's changes to rounds, certificates and packets.

| Search | Seeds | Played | Failed |
|---|---|---|---|
| `boarding` | From 82,000,000, 83,000,000 and 85,000,000 | 10,700, with 5.1 million safe answers | 0 |
| `swarm --isolations` | From 84,000,000 and 86,000,000 | 100 | 0 |

## The stories as they were printed

```text
seed 81000097: NeverSafe at 297.0s: it took over 60s for the plant's word to make it safe
  Story { seed: 81000097, shape: Pair, has_register: true, sites: vec![Site { source: Mqtt, needs_word: false }], acts: vec![(20, PlantRuns(0, 0)), (20, BridgeMoves(0))] }
seed 81000174: NeverSafe at 250.0s: it took over 60s for the plant's word to make it safe
  Story { seed: 81000174, shape: Three, has_register: true, sites: vec![Site { source: MqttForAny, needs_word: true }], acts: vec![(20, BridgeMoves(0)), (20, PlantRuns(0, 0))] }
seed 81000264: NeverSafe at 179.0s: it took over 60s for the plant's word to make it safe
  Story { seed: 81000264, shape: Weightless, has_register: true, sites: vec![Site { source: Mqtt, needs_word: true }], acts: vec![(0, PlantRuns(0, 4)), (8, BridgeMoves(0))] }
seed 81000900: NeverSafe at 237.0s: it took over 60s for the plant's word to make it safe
  Story { seed: 81000900, shape: Pair, has_register: true, sites: vec![Site { source: MqttForAny, needs_word: true }], acts: vec![(20, PlantRuns(0, 0)), (0, BridgeMoves(0))] }
seed 81000928: NeverSafe at 296.5s: it took over 60s for the plant's word to make it safe
  Story { seed: 81000928, shape: Four, has_register: true, sites: vec![Site { source: MqttForAny, needs_word: false }], acts: vec![(20, BridgeMoves(0)), (20, PlantRuns(0, 0))] }
seed 81001144: NeverSafe at 235.5s: it took over 60s for the plant's word to make it safe
  Story { seed: 81001144, shape: Three, has_register: true, sites: vec![Site { source: MqttForAny, needs_word: false }], acts: vec![(20, PlantRuns(0, 0)), (0, BridgeMoves(0))] }
seed 81000439: Running at 203.0s: host 4 calls 0 safe, but its plant has said `false` since 134s
  Story { seed: 81000439, shape: Chain, has_register: true, sites: vec![Site { source: OpcUa, needs_word: true }], acts: vec![(20, NextJob(0, Unchanged, 0)), (25, PlantRuns(0, 2)), (12, PlantRepeats(0)), (0, NextJob(0, Respelt(1), 35)), (77, PlantRuns(0, 0)), (35, NextJob(0, Unchanged, 0)), (18, Give(0, 2, Provers(30), 15, Left))] }
seed 81001874: NeverSafe at 261.0s: it took over 60s for the plant's word to make it safe
  Story { seed: 81001874, shape: Four, has_register: true, sites: vec![Site { source: Mqtt, needs_word: true }], acts: vec![(8, BridgeMoves(0)), (18, PlantRuns(0, 1))] }
seed 81002237: NeverSafe at 312.0s: it took over 60s for the plant's word to make it safe
  Story { seed: 81002237, shape: Pair, has_register: true, sites: vec![Site { source: MqttForAny, needs_word: false }], acts: vec![(20, PlantRuns(0, 1)), (20, BridgeMoves(0))] }
2491 stories held and 9 failed, in 177s: 1175855 safe answers in 505851 simulated seconds
```

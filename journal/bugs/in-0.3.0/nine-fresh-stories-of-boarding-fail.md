# Nine of 2,500 fresh stories of boarding fail (open)

`boarding 81000000 --count 2500` was run on the code with all eight cures. The stories are simulated. None of the failures has been traced, so each may be a fault of the product or of the oracle.

- **One story is wrongly safe.** In seed 81000439 a node calls a turbine safe 69 s after its OPC UA plant began to say `false`. The shrunk story respells the turbine's row between two jobs.
- **Eight stories are never safe again** by their plant's word. In each, an MQTT bridge moves to the other platform while its plant runs. Under rules 8 a `false` from another platform counts as a person's, which may be the cause.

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

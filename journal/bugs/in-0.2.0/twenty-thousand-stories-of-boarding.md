# Twenty thousand fresh stories of boarding

All of this is simulated. `boarding 4000000 --count 100000` ran on 56ff1ebf's code, and was stopped after about a fifth of them.

**20,000 held and 36 failed. None was wrongly safe,** in 12 million safe answers. Each of the 36 left a turbine unsafe for too long after healing. We shrank six, and they are of two kinds. Neither is traced, so the fault may be the product's or the oracle's.

- A bridge for all turbines moves to another platform, and a turbine that stays behind is `unknown` though its own bridge hears its plant. Seeds 4000632, 4000775 and 4001384. `a_plant_makes_its_turbine_safe_after_a_bridge_for_all_has_moved_away` is expected to fail.
- A platform's disk is lost or restored about the time that its plant says `false`, and a supervisor's word does not make the turbine safe within 25 s. Seeds 4002039, 4002935 and 4003684.

## A fault of the harness

An earlier try had one story in its first thousand that was wrongly safe, 4000115, and three whose `false` was never ordered. In each a platform's key was changed while its disk was full.

Our first guess was that what the node owed kept its old signature. But `reopen` signs it again, and a second signing changed nothing.

When the disk had room, the simulated host took up its new key as it started. The stewards' script then started it once more. The story looked for a change of key to know of that start, saw none, and so neither hung up on the bridge nor read the folder's owed retractions again. It now counts starts. `a_false_that_is_owed_on_a_full_disk_outlives_a_change_of_key` plays the four seeds.

An independent tester tried that story six times on real processes, and the retraction was final within about 2 s in each.

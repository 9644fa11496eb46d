# watches-3. `plants` does nothing once any bridge has listed the turbine

**Found by** an independent tester of the watches and the bar.

**How it showed.** A bridge with no `--turbine` has run. Then T044 is put in `plants`, and its own bridge never reaches the node. It is safe with no
word. 0.2.0 has no such setting.

**Cause.** `miss_unheard_plant` acts only on a watch with no listeners, and such a bridge lists every row, whether or not it has heard a plant.

**Open.** Shown by `watches_cases.plant_that_is_declared_beside_a_bridge_is_not_missed`.

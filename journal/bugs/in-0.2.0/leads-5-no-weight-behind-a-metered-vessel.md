# leads-5: a platform of weight 0 behind a metered vessel could not end a proving

**Found by** an independent tester of suspected faults. It is [links-1](links-1-the-only-way-out-is-a-guest.md) with no restart. The case is `plant_behind_a_metered_vessel_can_not_end_a_proving`.

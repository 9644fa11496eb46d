# trial-2: with no register, a slip in `plants`, or `*`, declared nothing

**Found by** a review of what [shift-2](shift-2-plants-that-name-nothing.md) left.

**How it showed.** On real processes, a platform had `plants = ["TO44"]` for T044, and its bridge never came. T044 was safe to board. So it was with `plants = ["*"]`, which has no slip in it.

**Cause.** A platform claimed the names that it declared. `*` is no name, and with no register nothing said which turbines it stood for, or that a name was nobody's.

**Fix.** A platform that declares any plant, and to which no bridge has named a turbine yet, puts a doubt on the claim that stands for all others. Readers hold that against every lockout that has had no word.
To claim each such lockout by name was weighed: it is safe until the platform's next sign, and a restart would take those claims for ones that a lost disk had forgotten.

**Cost.** Only with no register. Until that bridge comes, every turbine of the fleet needs a word. If the platform goes dark meanwhile, only a bridge's word makes one safe.

**What is left.** Once a bridge has named another turbine there, the slip is missed again. That platform is then just like one which has a turbine TO44 that has yet to speak, in a fleet whose T044 has no plant.
To doubt all turbines until each declared plant has spoken would let one turbine that is switched off stop the whole fleet's work.

**Tests.** `isolation_coverage.trial_fleet_declares_a_plant_by_a_slip` and `trial_fleet_declares_all_its_plants`. `slip_in_plants_beside_a_bridge_for_another_turbine` is expected to fail.

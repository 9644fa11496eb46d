# shift-2: a `plants` line that does nothing is taken in silence

**Found by** an independent tester of what people and operators use.

**Promise.** `docs/locks.md`: each turbine in `plants` is `unknown` until its first word. `doctor` names what is wrong.

**How it showed.** `plants = ["T044"]` was added at the end of a `config.toml` that ends in `[farms]`, as the example in `docs/interests.md` does. The node started, and `doctor` said nothing of it. With no bridge and no word, T044 was safe to board and had a permit. So it was with `plants = ["T042..T044"]` at the top, a range such as a farm takes.

**Cause**, from reading the code. `[farms]` takes any key, so the line makes a farm named `plants`. Nothing compares `plants` with the register, or an unused farm with the roster.

**Fix.** None yet.

**Test.** `shift_cases.plants_are_added_at_the_end_of_the_configuration` and `shift_cases.plants_name_no_turbine`.

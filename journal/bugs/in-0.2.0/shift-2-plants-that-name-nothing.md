# shift-2: a `plants` line that does nothing is taken in silence

**Found by** an independent tester of what people and operators use.

**Promise.** `docs/locks.md`: each turbine in `plants` is `unknown` until its first word. `doctor` names what is wrong.

**How it showed.** `plants = ["T044"]` was added at the end of a `config.toml` that ends in `[farms]`, as the example in `docs/interests.md` does. The node started, and `doctor` said nothing of it. With no bridge and no word, T044 was safe to board and had a permit. So it was with `plants = ["T042..T044"]` at the top, a range such as a farm takes.

**Cause**, from reading the code. `[farms]` takes any key, so the line makes a farm named `plants`. Nothing compares `plants` with the register, or an unused farm with the roster.

**Fix.** No slip in a setting may make a turbine need less. A start refuses an unused farm that is named like a setting or lists what no member can be called, and a name in `plants` that is a range, a list or a pattern. Every other table already refused unknown keys. The running node holds `plants` against the register: if a name is none of its own rows, all its turbines are taken to have a plant, and `doctor` fails. A start can't refuse such a name, since its register may be old.

**Cost.** A platform that still lists a turbine which has moved away needs a word for each of its others, until its file is corrected. With no register, a well-formed wrong name can't be told from a right one.

**Test.** `settings_and_keys.plants_are_added_at_the_end_of_the_configuration` and `settings_and_keys.plants_name_no_turbine`. Also `settings_and_keys.plants_name_another_turbine_by_a_slip`, `no_table_swallows_the_plants` and `each_plant_is_one_name`.

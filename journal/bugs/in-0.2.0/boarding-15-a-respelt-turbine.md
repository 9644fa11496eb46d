# boarding-15: a plant overruled a person once the turbine was respelt

**Found by** an independent tester of boarding and permits.

**How it showed.** Ada said that A01-02 was NOT isolated. The register made it A0102, and the plant's word made it safe.

**Cause.** The retraction was filed under every reading of the name, and its person under one.

**Fix.** One reader finds both, and a change of the register moves each bar to the rows that it could mean. [One bar for each turbine](../../design/one-bar-for-each-turbine.md) has the design.

**Tests.** `bars::it_follows_its_turbine_through_every_spelling` and the two after it, `boarding_cases.plant_overrules_a_person_once_its_turbine_is_respelt`.

**Cost.** None.

# boarding-1: a plant overruled a person's unsigned NOT isolated

**Found by** an independent tester of boarding and permits.

**How it showed.** At the turbine's platform a person said NOT isolated with no key, or under a mistyped name. The plant answered, and it was safe to board.

**Cause.** Only a signature that held made a retraction a person's.

**Fix.** Under rules 7 any retraction with a consent is a person's, and the node gives one to each that no plant brought. [One bar for each turbine](../../design/one-bar-for-each-turbine.md) has the design.

**Tests.** `bars::it_is_a_persons_with_no_signature_or_a_bad_one`, `boarding_cases.plant_overrules_a_person_with_no_key`, `plant_overrules_a_person_who_mistypes_her_name`.

**Cost.** An operator's NOT isolated takes a supervisor to lift or, with no register, a word by hand.

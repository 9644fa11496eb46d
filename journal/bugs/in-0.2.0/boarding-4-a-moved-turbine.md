# boarding-4: a moved turbine was safe while its plant said NOT isolated

**Found by** an independent tester of boarding and permits.

**How it showed.** The register gave a turbine to another platform. Its plant's `false` at the old one was refused, as was one that had been saved in a cut.

**Cause.** A change of a row's platform asked for no word.

**Fix.** Under rules 7 a turbine that leaves its platform, or the register, is barred until its new platform's word. A refused retraction raises `unheeded`.

**Tests.** `bars::a_turbine_that_has_left_its_platform_needs_a_word`, `boarding_cases.moved_turbine_is_safe_while_its_plant_says_not`, `saved_retraction_is_refused_after_its_turbine_moves`.

**Cost.** One word after each move. Once that is given, the old platform's late `false` only raises the alarm: the ledger does not know who a turbine's platforms were.

# safe9-5: a permit left out another part's warning

**Who found it.** An independent tester of what makes a turbine safe.

**How it showed.** T040 was proved dead beside its plant's `false` of bad quality. The permit of T041, on the same string, had no warning.

**Cause.** The permit asked only its own lockout, for the warning and for whether a plant is heard.

**Fix.** It takes the gravest over its worksite. The console shows both, whatever the permit rests on.

**Tests.** `permit_warns_of_a_bad_false_on_any_part_of_its_string`, `permit_says_that_no_plant_is_heard_for_another_part_of_its_string`.

**Cost.** The permit does not say which part it is.

# window-1, -2, -5: three things that overlooked a hold

**How it showed.** A tester set about the fixes of [tail-1](tail-1-what-a-tester-found-in-the-new-refounding.md), on real processes.

| | What happened | Case |
|---|---|---|
| 1 | A node took the stewards' override of a lockout, or a dispatch of the same crew elsewhere, while that crew's restore was pending there (M12). | `stewards_free_no_turbine_whose_crew_is_being_restored`, and the next |
| 2 | A change of the register removed a crew or a person that a turbine was held for, and `vessel_dark` went silent (L11). | `the_register_keeps_a_crew_that_holds_a_turbine`, and the next |
| 5 | Controllers ended a person's hold without being shown that her vessel was dark. | `controllers_are_shown_where_the_owner_of_a_hold_was_last_heard` |

**Cause.** Each looked at dispatches and locks, or at some kinds of decision, and holds were new.

**Fix.** Each goes over all of a lockout's grants, holds included. The console shows whereabouts for `end_hold` as for an override, which `whereabouts_at_the_end_of_a_hold` tests.

**Cost.** A change of the rules.

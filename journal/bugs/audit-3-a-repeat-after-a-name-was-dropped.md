# audit-3: a repeat got 422 once the register had dropped a name in it

**How it showed.** An auditor of the promises found it, on real processes. A lockout and a dispatch were final and had ended, and their turbine and crew were taken from the register.
Repeats under their keys got `unknown_turbine` and `unknown_crew`, which say that they were never taken (D7).

**Cause.** Ids were read as they were the first time ([locks-19](locks-19-a-final-words-repeat-gets-409.md)), but names were looked up in the present register.

**Fix.** A name that the first had is read as it was then.

**Test.** `a_repeat_names_the_same_decision_after_the_register_has_dropped_its_turbine`.

**Cost.** None.

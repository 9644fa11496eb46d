# console-26: a barred turbine with no lockout could not be seen

**How it showed.** Someone said NOT isolated of a turbine that had no lockout. Twelve decisions later, the console showed only a grey "No lockout" for it. The bar did hold.

**Cause.** `/v1/lockouts` showed a bar only as part of a lockout.

**Fix.** That answer has `barred`. The table, the map, the search field and `tidewatch lockouts` show each such turbine, with who said so.

**A wrong first try** listed every bar. The ledger also bars a turbine when it leaves the register, so a removed turbine was "said to be NOT isolated" though nobody had said that. An older case, `register_changes_behind_a_dozen_decisions`, caught it. Only a person's bar is listed now, since only that needs a supervisor's answer.

**Test.** `a_barred_turbine_with_no_lockout_is_listed_and_drawn`, in Chromium.

# operator8-12, operator8-13: a survivor that held a lost newcomer's telemetry crashed, or gave it as another's

**How it showed.** A refounding left out p6's admission. A dark survivor that had p6's updates panicked at every start. If p7 had been admitted meanwhile, its history gave p6's add as p7's. An independent tester of the operator's tools found it.

**Cause.** Observed state goes by a member's place in the roster, which the new fleet lacked or had given again.

**Fix.** Left-out state counts as a member's only if it has a stream under one of that member's keys, or a key under that member's name. Otherwise its values go to `left-out-unknown-TIME.json`, and history passes over its updates.

**Test.** `what_a_newcomer_wrote_is_not_given_as_anothers_if_a_refounding_leaves_out_its_admission`.

**Cost.** History also passes over a member that only ever wrote `fleet/` keys, and only under a key that was left out.

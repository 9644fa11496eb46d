# leads-10: behind nginx a bridge could not retract `N/7`

Found by an independent tester of suspected faults.

**How it showed.** The proxy decoded `%2F`, the node answered 404, and a proving stood.

**Cause.** The name was in the path.

**Fix.** A name that needs escaping goes in the query, as `?turbine=`.

**Test.** `suspected_losses.not_isolated_for_a_name_with_a_slash_behind_nginx`.

**Cost.** None.

# warden-1: a member that was named as lost could not bring what it had saved

**How it showed.** A tester cut a node off, saved NOT isolated and a lockout there, and refounded the fleet with that node named as lost. It came back and was readmitted, but `adopt` and `join` both refused its folder and listed nothing.
The turbine was safe to board. A crew that was final there alone was lost in the same way if a second refounding named it (M13, D5, B22).

**Cause.** `adopt` let such a node in only if it had a later *final* decision. What was pending did not count, and nor did the holds that it had yet to bring from an earlier refounding.

**Fix.** Any member of the old fleet that the new roster names can adopt, with `--abandon-later-decisions`. It is heard once the stewards have given it a new key.
Until then, and wherever it still refuses a node, `adopt` also lists what protects people and is pending there.

**Tests.** The cases `one_that_was_named_as_lost_brings_its_pending_retraction` and `one_that_a_second_refounding_names_as_lost_brings_its_crew`, with a control each, and `adopt_lists_what_is_pending_and_protects_at_a_node_that_it_refuses`.

**Cost.** None.

# locks-2, edges-6: a clear of another crew

**How it showed.** A captured node swapped two crews in its list, and `clear C3` with a key file cleared C4. So with `relieve` and `handover --dispatch`.
The review of d77cf73 found it.

**Cause.** The command takes the id from the node, and nothing that was signed named the crew.

**Fix.** People sign the crew's name with whatever cites a dispatch, and are shown it. The ledger refuses any other as `not_as_signed`, and the command compares it with what was typed. It also refuses a dispatch where a turbine was typed, so that `handover T042` can't be made to hand over the crew.

**Tests.** `nobody_signs_for_one_crew_under_the_name_of_another`, `a_node_can_not_pass_off_another_grant_as_the_one_that_was_named`, and the cases `locks.clear`, `locks.relieve` and `key_file_clears_another_crew`.

**Cost.** A new challenge, and the name's bytes in each such request.

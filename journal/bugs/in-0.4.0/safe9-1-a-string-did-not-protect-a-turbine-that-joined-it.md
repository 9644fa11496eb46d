# safe9-1: a string did not protect a turbine that joined it

**Who found it.** An independent tester of what makes a turbine safe.

**How it showed.** T044 joined a locked-out string and was locked out. It kept its permit beside a live T040, with no alarm, and T040 was released with a lock on T044.

**Cause.** A worksite began at the group that its lockout was made with. A newcomer has none, and the verdicts left newcomers out.

**Fix.** A newcomer's worksite has the parts of each group that it has joined. Under rules 9 releases, clears, overrides and NOT isolated go by those parts, in both directions. A newcomer with no lockout bars its string too. The drawn refoundings then showed that such a tie could be lost, so a survivor now brings holds for it.

**Tests.** `turbine_that_joined_a_string_gets_no_permit_while_another_part_is_not_isolated`, `string_is_not_released_while_a_lock_is_on_a_turbine_that_joined_it`, and the ledger's `worksites`.

**Cost.** The verdicts of rules 8 stay as they were. The tie goes by the register, so it ends if the newcomer leaves the group or the group is renamed.

# safe9-2: any sheet finished a half-made string

**Who found it.** An independent tester of what makes a turbine safe.

**How it showed.** A change in parts stopped with 19 of 30 turbines in L. An export with one latitude edited also declared L whole.

**Cause.** A sheet finished every unfinished group that it mentioned, and an export mentions all.

**Fix.** Only a run with `--in-parts` that changes the group's turbines finishes it, or `--whole GROUP`.

**Tests.** `sheet_that_only_moves_a_turbine_does_not_finish_a_half_made_string`, `group_that_was_left_unfinished_is_locked_out_only_once_it_is_called_whole`.

**Cost.** One more option. The command can't tell whether such a run has the sheet that began the change, so the signers must read that the group is whole.

# kept-3: a blank platform in a motion

**Found by** an independent tester of the commands and observed state.

**How it showed.** Stewards signed a sheet of positions alone. Meanwhile controllers moved T042 from p001 to p003. The motion moved it back, so p001's word made it safe to board and p003's NOT isolated got 409.

**Cause.** `cli/membership/rows.rs` fills blanks in when the motion is drafted, and nothing compares them with the register again. The design's journal entry foresees this, but `docs/locks.md` states no exception.

**Fix.** A motion is refused if [its premise](../../design/a-change-names-what-it-replaces.md) no longer holds. The stewards must then sign again.

**Test.** `commands_and_drafts.blank_platform_in_a_motion_that_waits`.

# yard-10: two rows for one turbine in a motion's sheet

**Found by** an independent tester of the operator's tools.

**The promise.** A row is read or the sheet is refused, and what could mean two things is refused.

**How it showed.** A sheet gave T1 to p1, and in its last row to p4, as the register did. `register change` refuses that. `motion draft` showed the stewards only the first row, and the motion was granted.

**Cause.** `news` in `cli/membership/rows.rs` leaves out unchanged rows before anything looks for two of one name.

**Fix.** `motion draft` refuses two rows of one name before it leaves any out.

**Test.** `kept_through_refounding.motion_from_a_sheet_with_two_rows_for_a_turbine`.

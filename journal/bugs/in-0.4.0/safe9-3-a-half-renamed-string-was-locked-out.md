# safe9-3: a half-renamed string was locked out

**Who found it.** An independent tester of what makes a turbine safe.

**How it showed.** A change in parts from L to M stopped half way. A lockout of L took 19 of its 30 turbines.

**Cause.** Only the groups that rows joined were marked as unfinished.

**Fix.** The groups that rows leave are marked too, whether by an edit or a removal.

**Tests.** `string_that_is_half_renamed_is_not_locked_out_under_its_old_name`.

**Cost.** Rules 8 refuse such a change. The signed text says that the group "gets more turbines later" even if it loses some.

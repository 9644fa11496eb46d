# Part of a string was locked out as the whole, and got a permit

**Found by** an independent tester who played faults that the manual admits.

**Seen.** `register apply --in-parts` was ended after its first part, and five of a string's ten turbines were locked out and called safe. They stayed safe once the other five had joined.

**Cause.** The gate looked only at the parts that had been locked out, and nothing said that a group was unfinished.

**Fix.** The gate asks [the worksite](../../design/one-worksite.md), which has the turbines that have joined since. A change in parts keeps a string in one part, or marks the group unfinished until its last part. Under rules 8 it refuses a string that does not fit.

**Test.** `string_is_not_safe_once_a_turbine_has_joined_it_until_that_turbine_is_isolated_too`, `change_in_parts_that_stops_half_way_leaves_no_half_of_a_string_to_lock_out`.

**Cost.** A change may take a part or two more.

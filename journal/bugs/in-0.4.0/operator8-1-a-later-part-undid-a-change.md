# operator8-1: a later part of `register apply` undid what others had changed meanwhile

**Found by** an independent tester of the operator's tools.

**Seen.** A turbine joined a string while the first part of a survey waited for its second controller. The next part took it out again, and the string was locked out without it.

**Cause.** The command filled every blank from one read of the register, and each part's premise was taken only when that part was drafted.

**Fix.** The command reads the register again just before it drafts each part, and stops if one of that part's rows has changed.

**Test.** `change_in_parts_takes_no_turbine_out_of_a_string_that_it_joined_meanwhile`.

**What stays.** A change that becomes final between that read and the draft, two requests apart, is still put back. Under rules 9 the signers are then shown that the turbine leaves its group.

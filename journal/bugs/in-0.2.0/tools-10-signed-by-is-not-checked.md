# tools-10: a steward is told that another has signed a motion that was edited since

Found by an independent tester of the operator's tools.

**How it showed.** s1 approves the removal of p4, and the file is changed to p2. `motion approve` shows s2 "Motion to remove p2" and "Signed by" s1's key, and
then counts two approvals. So each steward can be told that the others agree.

**Cause.** `motion::show` lists approvals and checks none, even where it has the genesis file. `refound approve` counts them in the same way.

**Fix.** `motion approve` and `refound approve` check each approval, say if one does not hold, and drop it. `motion show` has no genesis file, and says that it has checked none.

**Case.** `tools_cases.an_edited_motion_is_not_shown_as_signed`.

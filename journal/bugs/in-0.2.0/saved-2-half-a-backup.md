# saved-2: a killed `backup` left a folder that looked whole

**Found by** an independent tester of the operator's tools, as a lead.

**How it showed.** The folder had its final name from the first file on, and only an error removed it.

**Fix.** It is written as `NAME.INCOMPLETE-…`, and renamed once it is flushed. One that a kill leaves must be deleted by hand, since it may hold the key.

**Test.** `copies.a_backup_that_is_killed_leaves_nothing_under_its_name`.

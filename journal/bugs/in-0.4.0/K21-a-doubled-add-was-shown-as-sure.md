# K21: a doubled add was sure until its author had met both disks (mended in part)

**How it showed.** By reading, and then among simulated replicas: a reader with both branches showed the doubled sum with no doubt. An independent audit of the limits found it.

**Cause.** Only the author signed the doubt.

**Fix.** A reader doubts the counter if one branch has overwritten receipts that the other never saw, and the other has added with a key since. The add still counts twice.

**Test.** `a_repeat_with_no_ticket_is_in_doubt_at_a_reader_that_has_both_disks_before_their_author_does`. `known_bug_a_repeat_with_no_ticket_that_is_older_than_all_receipts_counts_twice` is expected to fail.

**Cost.** A batch that had a ticket is doubted too, until its author joins the branches.

# votes-20: two limits that the slow path lacked

**How it showed.** By reading, and then in tests of the one part. Each answer could leave sixteen more branches of a known forker in a stalled node's memory and log, for as long as
the stall lasted. And at 480 members, sixteen padded sums for one body made an honest node's answer 310 kB long, which is more than a message may be.

**Cause.** Any new signature of an author whose event was lacking was kept. An answer's length was looked at only after a new body.

**Fix.** A third branch is taken only if it was asked for by its hash. The length is looked at after each sum too.

**Tests.** `answers_can_not_pile_up_a_forkers_branches_that_nothing_cites`, `padded_sums_for_one_body_do_not_make_an_answer_too_long_to_send`.

**Cost.** None without a liar.

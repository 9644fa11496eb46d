# watches-9. A node that missed the end of a claim keeps it

**Found by** an independent tester of the watches and the bar.

**How it showed.** With no register, a word by hand retires a bridge while p003 is cut off. At the next lockout p003 alone says `platform_silent` of a
live node, raises an alarm and gives no permit. It is new since 0.2.0.

**Cause.** A held sign's claims count however old it is, and a member with nothing to list makes no further sign.

**Open.** Shown by `watches_cases.node_that_missed_the_end_of_a_claim_keeps_it`.

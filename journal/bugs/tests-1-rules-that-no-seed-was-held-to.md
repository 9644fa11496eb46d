# Rules of boarding that no seed was held to

**How it showed.** By reading the simulator against the rules on boarding: words, withdrawals and expiry, and reads.
Reads were checked in every seed. But the drawn days of words never replaced a key, only one story checked dates against true time, and no seed asked why a withdrawal was refused.

**Fix.** `nor_is_one_while_its_platforms_key_is_replaced_too` draws new keys among the clocks, disks and restarts. In every run the audit now fails an honest host that dates what expires ahead of true time, by more than agreed time is,
and a signed withdrawal that is refused with no cause.

**What is left.** No seed refounds, since simulated signatures make no true refounding. Only the cases on real processes do.

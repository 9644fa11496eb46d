# operator8-5, 7 and 9: two slips in setting the time, and a resume on a full disk

**Found by** an independent tester of the operator's tools.

**Seen.** After `set-time`, a revocation that had waited in a cut ended its person's new key. Setting a time that was 45 s wrong moved every deadline back by as long as the stewards took. A node that could save nothing began to call a turbine safe after a resume.

**Cause.** Setting the time forgot when each key was enrolled. The proposer's clock was believed only from 60 s off, though the alarm comes at 35 s. A resume changes no lockout, and only those were compared with what had been saved.

**Fix.** Rules 9 keep each key's date, and believe the proposer's clock from 30 s off. A node compares the last resume too.

**Test.** `setting_the_time_lets_no_earlier_revocation_end_a_later_key`. The other two were checked only by the tester's own cases.

**What stays.** A revocation that was signed on a fast clock, before a key that was enrolled later, still ends that key.

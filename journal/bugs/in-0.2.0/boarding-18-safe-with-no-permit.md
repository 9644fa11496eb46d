# boarding-18: safe to board with no permit, after a proving lapsed

**Found by** an independent tester of boarding and permits.

**How it showed.** A turbine had its platform's word and a proving. When that lapsed it was `isolated`, and its permit was 409.

**Cause.** A permit proves the lockout's last entry, which names only the proving.

**Fix.** The turbine is `lapsed` until a word follows the lapse, which gives a new entry. Readers go by that under rules 6 too.
An earlier entry would not do, since there is none if the word came during the proving. Naming the platform in every entry would let a permit outlast a proving on a dead platform.

**Tests.** `the_platforms_word_stands_beside_it_and_is_given_again_once_it_has_lapsed`, `boarding_cases.safe_with_no_permit_after_a_proving_lapses`.

**Cost.** One word after each lapse, and `isolation_unknown` until then.

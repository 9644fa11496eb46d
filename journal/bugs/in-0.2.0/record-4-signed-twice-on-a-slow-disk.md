# record-4: on a slow disk a NOT isolated was signed twice

**Found by** an independent tester of loaded fleets, by their clients' record.

**How it showed.** A repeat left an entry that no answer named. A person's only signature was answered `signature_used`, though it was final.

**Cause.** After a second a copy with no key went ahead of the archive, in two places, and the keyed one followed.

**Fix.** Whichever call reaches the node first signs it, with its key, and the other only learns what the key names. The node keeps its last 1,024 keys, so a renewal that goes ahead is still marked as one. See [the door](../../design/one-door-for-not-isolated.md).

**Tests.** The cases `a_repeated_retraction_on_a_slow_disk` and `a_persons_retraction_on_a_slow_disk`, and `a_retraction_that_goes_ahead_of_the_archive_has_its_key_and_its_repeat_is_a_renewal`.

**Cost.** A renewal of an older key that goes ahead keeps its own reason. Its answer still names the first.

# returns-10: a change of roster threw away a follower's replay

**How it showed.** A follower on 64 kbit/s that had missed 2,000 entries took 139 s to have them if the roster changed meanwhile, and 69 s if not. Both are simulated.
The review of d77cf73 found it.

**Cause.** A certificate of a closed epoch is no longer believed, so its goal was dropped, with all the entries that had been fetched for it.

**Fix.** The replay goes on towards the next certificate. Retired keys may have signed the first, so its entries are in doubt until the proof that comes with the next
stretch ties them to the new one. If it does not, they are dropped, and the neighbour is not blamed. It now takes 89 s.

**Tests.** `a_follower_is_back_within_two_minutes_though_the_roster_changes_meanwhile`, and `an_earlier_certificates_entries_are_kept_only_once_the_later_one_bears_them_out`.

**Cost.** None that was seen. Whether this ends the follower's missed minute at 480 (a22) has not been shown.

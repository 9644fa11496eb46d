# disks-18: a retired key reached the next key's proposals

**How it showed.** A thief saw a member's next key in a motion, and had a lockout and its release ordered under a start with that key's tag. Once the key was replaced,
a liar forwarded the lockout, and the same id was granted a second time. The two could also withdraw a release, a clear or a dispatch that the new key had pending.
Who found it was not recorded.

**Cause.** A new key gets empty marks (locks-22), so what was judged under its tag before then no longer counts as spent. A forward (disks-7) took any start from a former key.

**Fix.** An honest key neither signs nor withdraws anything of a start that began under a later key. A forward that does so leaves no entry.

**Tests.** `what_a_thief_had_ordered_under_the_next_keys_tag_gets_no_second_verdict`, `a_thief_withdraws_nothing_that_the_next_key_began`.

**Cost.** A change of the rules, and none of format.

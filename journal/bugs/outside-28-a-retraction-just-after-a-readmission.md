# outside-28: a readmitted platform turned a retraction away

**How it showed.** The outside check found it. A platform had been readmitted, and had yet to hear. It answered `isolated: false` with 503 `sent_unsaved`, and later with 409 `not_a_member`, which was untrue (C5).

**Cause.** A node that knows of its removal went by that, though nobody tells it anything more.

**Fix.** A readmission takes a new key. So a removed node that has seen a `next.key` in its folder saves the retraction, and signs it again when it switches. One with none still refuses.

**Test.** `a_removed_member_that_has_its_next_key_saves_a_retraction_for_its_readmission`.

**Cost.** It stays pending there if the member is never readmitted. The removal itself counts as a retraction meanwhile.

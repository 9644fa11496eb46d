# observed-12: an empty disk answered before it had what a retired key wrote

**How it showed.** A counter read 1 in place of 101 for a second or so. The review of d77cf73 found it.

**Cause.** A snapshot that was shut out for want of a vouch counted as a claim made good.

**Fix.** It is still owed. And witnesses are asked only once the node is live, and so has the vouches: see [outside-9](outside-9-lost-disks-vouched-for-each-other.md).

**Tests.** `an_empty_disk_answers_no_read_before_it_has_what_a_retired_key_wrote`, and the case `lost_disk_and_retired_key`.

**Cost.** A claim to a snapshot that nobody vouches for holds reads as a false claim does.

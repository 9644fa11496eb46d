# K1

Found by the lab, in `thin-links`. [returns-23](../returns-23-five-minutes-for-a-thin-link.md) has the first runs.

**How it showed.** A vessel on 128 kbit/s lacked saved updates five minutes after the last write. Its digest stood still for 194 s, while it offered its 8 kB/s uplink up to 344.

**Causes.**

1. [Retransmissions were never paced](paths-2-retransmissions-were-never-paced.md). With that mended the uplink no longer ran away, but the scenario still broke.
2. A thin link asked only for deltas that it could carry in two round trips, and no patch could define over 2,048 keys. Among 48 each author has 3,000. So the vessel got pages,
   at about three times the bytes, and of some 35 authors in turn. For long stretches none was whole.

**Fix.** Once a manifest has told the size, it asks that neighbour once for a patch of up to 16 round trips or 64 kB, and paces that as what it weighs. Pages come if that fails. A patch may define 4,096 keys. No message has changed.

| Agreed after the last write, one run each | Before | After |
|---|---|---|
| Simulated replicas, 43 authors | 286 s | 136 s |
| Real: `thin-links --nodes 48`, seed 1919380498, dev builds, both with the first cause mended | Not in 300 s: the vessels were fetching four and five authors | 173 s, and no promise broke |

**Test.** `it_lacks_none_after_three_minutes_among_a_few_authors_with_thousands_of_keys_each`.

**Cost.** Where no patch fits, one more manifest and its wait. A neighbour that never sends the patch delays that author once, until the request is forgotten.
The fix brought out [strain-1](strain-1-fetching-was-no-strain.md).

**Not run.** Other seeds, 480 nodes, and `three-days-dark`, whose thin vessel may have had the same cause.

`a_thin_links_observed_state_agrees_within_five_minutes_of_the_last_write` is still expected to fail. Its 24,000 values take 4.8 MB, and 128 kbit/s carry 5.3 MB from its first write to its deadline. Keys, headers and decisions take more than the difference.

# K13 and K23: a node whose neighbours all lie

Known from the design. K13's two ways with no liar are mended, as [leads-16](leads-16-dead-bridges-reading-is-good-after-its.md).

**How they show.** Such neighbours pass on the rounds, and drop a platform's updates and signs, so its dead bridge's values stay good (K13). Or they claim nothing to a node that
has started, whose reads then open with no mark (K23).

**Cause.** Calm and withholding look alike. Only something recent that the author, or a third of the weight, has signed can tell them apart.

**Open.** These were argued, and none was built:

| Cure | Why not |
|---|---|
| Believe a list only with a sign of the last minute | By count 50 kbit/s at each of 480 nodes, on links of 64. |
| Let the sign that is given every ten minutes expire | It would take two of those, which is longer than the default age limit. |
| Votes carry the digest of sessions | Beats are summed, and have no room for a word of each author's. |
| Order each end of a session | A flapping device would load the order that lockouts wait in. |
| Mark reads until neighbours of a third of the weight have answered | No node of a large fleet has such neighbours, so every read would be marked for good. |
| Signed answers from a third of the weight, through relays | It would cure K23, for some 3 MB at each start and a new message. It is the one to try. |

**Tests**, expected to fail: `nor_are_a_dead_bridges_values_good_though_its_platforms_signs_are_held_up_too`, `so_do_reads_that_open_with_no_honest_neighbour_at_all`.

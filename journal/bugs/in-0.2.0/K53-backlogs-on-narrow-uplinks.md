# K53: long backlogs on narrow uplinks

Found by the simulator. [returns-18](../returns-18-backlogs-on-narrow-uplinks.md) has the first account. All figures are simulated.

**Cause.** A backlog was never assumed to be in another's pool, so heads carried it whole, a few kilobytes at a time. Two candidacies a round, their second copies and their repairs filled the uplinks, while offers spread the same proposals beside them.
Each author sent 6.5 MB in two minutes, and 0.45 MB was ordered.

**Fix.** In a fleet of up to 25, whoever gets backlog offers it back to its author. Once all who sign have, the author's candidacies only mention it, up to 88 kB at a time. While they do, nobody carries any whole. No message is new.

| Of 5,000 | Pending after two minutes |
|---|---|
| Before | 4,267 |
| With mentions, and 8 ids in an offer | 708 |
| 16 | 128 |
| 48, and no whole loads until under 64 are left | None, with under 10 s to spare |

**Test.** `full_backlogs_at_most_members_of_a_fleet_of_narrow_uplinks_are_final_within_two_minutes`, which used to be expected to fail.

**Cost and limits.** A signer that acknowledges nothing, or is not linked to the author, leaves the fleet at its old pace. Larger fleets are unchanged.

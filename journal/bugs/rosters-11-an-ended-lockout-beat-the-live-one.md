# rosters-11: after a refounding, a lockout that had ended beat the live one

The design of [refounding-1](refounding-1-the-order-is-kept.md) has since taken the place of this fix.

**How it showed.** After the draft's checkpoint a node locked a turbine out, released it, locked it out again and sent a crew. In the new fleet the first lockout was granted
again, and the second and its crew were refused. So the turbine could be released with that crew aboard.

**Cause.** The release is not proposed again ([rosters-7](rosters-7-adopt-stopped-at-a-gap.md)), and both lockouts were. What was live was also taken from
the log alone, though the archive may go further.

**Fix.** A lockout that has ended stays behind if the node proposes the turbine's live one. What is live is worked out from the archive's later entries too.

**Tests.** `a_lockout_that_had_ended_does_not_take_the_place_of_the_live_one`, `a_live_lockout_and_its_crew_are_made_again_from_the_archive_alone`.

**Cost.** None. If the ended lockout is in the draft itself, or the live one is another node's, the ended one may still hold the turbine, with no crew on record.
`adopt` lists that case, and it must be made good by hand.

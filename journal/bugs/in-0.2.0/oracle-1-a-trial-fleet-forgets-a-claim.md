# oracle-1. With no register, a forgotten claim made a turbine safe

Found while writing [the stories of boarding](../../design/an-oracle-for-boarding.md), in the cure of [leads-2](leads-2-a-trial-fleets-dead-bridge.md). It is what was left of K11.

**How it showed.** A new lockout was `not_needed` and safe while nobody heard its plant, in four ways:

1. Its platform was dark, and the lockout was spelt `A0102` where the bridge says `A01-02`.
2. Its platform was dark, and the reader had started again.
3. The same, and the reader had lost its disk.
4. Its bridge was dead, and its platform had lost its disk, or had been too full to save that it had a bridge.

The first two were seen by reading, and mended before they were played. The third failed as a written story, and the fourth as drawn ones too.

**Cause.** Only a claim in the platform's signs says whose the turbine is. It was filed under one form of the name. Readers kept it in memory, and the platform on one disk.

**Fix.** `presence/claims.rs`. A claim begins with what all spellings share, and a dark claimant is missed for any lockout that could be of its turbine.
Readers keep the signs that have claims, and show them to each new neighbour. A platform that is shown its own, and has no record of that turbine, goes on claiming it as `disk_lost`.
At first a shown sign also passed for a sign of life at a node that had just started, which then believed a dead member's values. Seed 2015 of `no_value_is_good_on_silence_under_drawn_faults` showed that.

**Tests.** Five in `sim/tests/boarding.rs`, from `a_dark_platforms_turbine_is_unknown_under_every_spelling` on.

**Cost.** Only in trial fleets with bridges: one key in the archive, and up to 32 signs for each new link. Names that differ only in their zeros, as `T1` and `T10` do, are unknown while either's platform is dark.
A claim that reached no other node is still lost with its platform's disk, and a neighbour shows no more than 32 members' claims.

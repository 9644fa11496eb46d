# observed-6: the ninth lost disk dropped saved updates

**How it showed.** Twelve adds, each on an empty disk, read as eight. The review of d77cf73 found it.

**Cause.** Branches were joined only by a later write, and a ninth is dropped.

**Fix.** They are joined as soon as they are back: see [observed-3](observed-3-a-write-lost-to-its-own-past.md). It now takes eight disks that are each lost before any earlier branch has reached them.

**Tests.** `every_saved_add_counts_however_many_disks_are_lost`.

**Cost.** None beyond that.

**What is left.** The ninth such disk: `every_add_counts_though_nine_disks_are_lost_before_any_is_back` is expected to fail. Only the author can join branches, and their holders can meet while it is away. They can't tell
its branches from a liar's, so with any bound on what a liar can make them keep, some number of disks is too many.

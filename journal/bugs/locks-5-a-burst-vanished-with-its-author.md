# locks-5: a burst of saved lockouts vanished with its author

**How it showed.** A member saved 30 lockouts and died. Another listed all 30 as pending. Five minutes on, 17 had no verdict, and no node knew their ids.
The review of d77cf73 found it.

**Cause.** An author with over seven fresh proposals in a pool looks like a flooder, so candidates leave them to it. After 20 s the pools deleted them,
since their author would offer them again. So did they with all that they held of an author beyond its share.

**Fix.** A proposal that was let into a pool stays there until it is judged, as backlog, which candidates carry. Only an author that is proven to have signed two
under one origin loses its own. What bounds a pool is what it lets in: the shares, 1,024 for each author, and eight once it holds 16,384.

**Tests.** `thirty_saved_lockouts_that_other_members_hold_outlive_their_author`, and `whatever_another_member_holds_of_a_burst_outlives_its_author`.

**Cost.** What a flooder that can't be convicted gets into the pools is now ordered in the end, at the pace of backlog. It could already send as much as backlog.

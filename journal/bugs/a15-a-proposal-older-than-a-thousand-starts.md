# a15: a proposal older than a thousand starts (open)

**How it shows.** A proposal that waits while over 1,024 later starts of its member are judged, each of which proposed before it was live, is never judged.
The review of d77cf73 listed it as known.

**Cause.** The ledger's memory of what it has judged is bounded, and what it forgets counts as judged.

**Why it is open.** To tell such a proposal from a replay, the ledger must remember every start, which a liar can make up without end, or the author must number its starts, which a lost disk forgets. Refusing it unseen would give each replay of an old final decision a second verdict, which is worse.

No rule of a bounded ledger can do it. A node on an empty disk draws its start at random, so there are more sets of judged starts than the ledger has states, and two of them share one.
Some start is in one and not the other, and its proposal must be skipped in the first and judged in the second. To keep spans of dates in place of one horizon only moves the limit, since spans must be
merged too. What is left is a new protocol, in which a third of the weight attests from its archives that the order has no such id. That has not been tried.

The argument has been checked, and holds for rules that see only the ledger. Its author's word, which [settles a forgotten key](outside-23-an-old-repeat-on-a-new-disk.md), can't be used here:
a liar would say that its own final lockout is in no entry, and one id would be both granted and refused. Nor does an honest author have the proposal. It takes at most 1,024 at a time, so this one is on a lost disk,
and only a dark holder or a backup has it.

**A true answer.** A backup that brought one showed it as `pending` for ever. But what is older than the horizon can get no further entry, so a node that has the whole order, and finds none, knows that it was never granted.
It now answers `refused`, with the code `too_old` and no position, and the client can ask again. So it does for what a thief of its key has silenced. A start under a key that the ledger has yet to hear of is left pending, since that key will get marks of its own.
The test is `what_a_backup_brings_after_a_thousand_starts_is_refused_unless_it_was_granted`, on real processes. Any other holder drops it, and then answers 404.

**Mended in part.** Passing starts beyond the last 32 were also forgotten after a year, which was sooner than is promised. They are now kept until there are 1,024, like lasting ones.
The test is `a_proposal_of_a_passing_start_outlasts_a_thousand_more_however_long_they_take`. It replaces one that demanded the forgetting. Each start that proposes costs the ledger about 20 bytes:
by arithmetic 0.5 MB a year, if all of 480 do so every week, up to 20 kB for each.

**Test.** `a_proposal_that_waits_through_a_thousand_later_starts_still_gets_a_verdict`, marked as expected to fail.

## An expelled member's, which only a node with no vote holds (mended)

The fixer of [disks-19](disks-19-a-removed-members-proposal-stayed-pending.md) left these out, lest the fleet repeat a liar's flood. So they stayed pending for ever. A holder now forwards one after two
minutes, and it is refused. By then a voter's own events have carried it, and a flood has been dropped from the pool, and in neither case is it forwarded.
The test is `what_a_vessel_with_no_vote_holds_of_an_expelled_member_is_refused`. It changes the rules, and no format.

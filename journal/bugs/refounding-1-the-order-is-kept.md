# refounding-1: a refounding keeps the old order, and a late survivor only adds protection

It mends last-1, last-2, second-5, second-7, third-3, third-10, tools-9 and verdicts-5, and restores the promise that a crew has one place.

**How it showed.** Testers found each on real processes. After a refounding a turbine showed the wrong crew or none, a lock or a lockout was refused, or a removed key signed.

**Cause.** What was final beyond the checkpoint came back as separate proposals. They raced each other and new work, and had to make sense without the clears, releases, handovers and motions between them.
Four rounds of ranks, waits and exceptions [each caused new bugs](second-1-what-overtook-a-restore.md).

**Fix.** Two rules take the place of the grace, the ranks and every wait.

1. *The draft carries the tail.* `refound draft` takes all that is final at its node, and `refound extend` adds what another survivor has. The new genesis is the ledger after that tail, by the ordinary rules.
   Every honest survivor saw a beginning of one order, so the longest has them all, and nobody brings anything. `adopt` refuses a draft that is shorter than its node's order, and says how to extend it.
2. *What a dark survivor has besides can only add protection.* It *restores* each grant that is live there and not in the draft. The ordinary rules judge that, and unless it then stands, it *holds* its turbine.
   A held turbine is locked out, raises an alarm, is not safe to board, takes no crew and can't be released, until a person has ended each hold.
   Its retractions and revocations are forwarded, and a key that it saw replaced or removed is made void, on the signature of the controller or the stewards who did that.

**Why the second is safe in any order.** A restore ends nothing, so it can't undo new work or another restore. It is never lost for what came first, since a hold needs no lockout, row, key or date.
So once a survivor's restores are ordered, all who were on a turbine in its last ledger are protected until a person says otherwise. Its node does not call itself live before that.
A survivor that knows only part can bring a crew that had left, which costs a radio call. A hold is no dispatch, so a crew still has one place.

**Why the tail can be believed.** It has no certificate. Each entry must be signed, and be just what the rules give there, so a drafter can forge nobody's request. It could choose among true ones.
Any survivor that has reached that position then refuses, whatever the flag, and so does one that saw the entry's time pass without it. The stewards are shown each entry, and refuse one that is dated ahead.
The checks of [rosters-1](rosters-1-a-refounding-forged-with-retired-keys.md) are as they were, and the certified stewards approve beside any that the tail appoints.

These were weighed.

- **To carry the signed events, and vote again.** That would prove the tail final. But a liar could still cut it short, which is what hides a crew. It could not use what only an archive has, and stewards would need the whole of agreement.
- **To replay a dark survivor's tail in the new fleet.** One member's word would then clear crews and free turbines, and a conflict with new work would need holds all the same.
- **To wait for every survivor.** That can be days, with no lockout on any turbine.

**Tests.** `whoever_was_on_a_turbine_at_any_survivor_is_protected_whoever_comes_first` draws work, checkpoints, lags, gaps, dark survivors and new work, against a plain list.
The eight cases that were open now hold. They and the other cases keep their stories and assertions, and their operator now extends the draft as the guide says. The cases `a_dark_survivor…` do not.
The ledger's `restoring.rs` is written anew, since it tested the grace.

**Cost.** A change of the rules, the ledger, the log and a draft's file. There is one more step before the stewards approve, and they approve again if it comes later.
A liar in a refounded fleet can hold turbines, 4,096 times among all liars and 32 each beyond that, until the stewards remove it and end the holds.
A restored dispatch or lock that the rules refuse has that verdict in the new order, and its hold has another id.

## What a dark survivor has besides

**Mended since.** A key, a role or a row that it saw ended or made stricter is [put in doubt](tail-7-what-can-not-be-proven-is-doubted.md).
And one that was named as lost, or whose own new key is left out, could not adopt, so its crews were only listed. It now adopts, and brings them once the stewards have given it a key.
The cases are `a_dark_survivor_whose_own_new_key_is_left_out_brings_its_crew` and the next. By the checks above, one that saw the stewards replaced adopts once those approve too.

**What is left, and why no fix is possible.** A release, a clear, an enrolment, a new row or a motion is listed by `adopt`, and must be made again. Take two histories that are the same up to such a decision.
In the first, the order ends there. In the second it goes on: the turbine is locked out again and boarded, the new key is revoked as stolen, the row is corrected, or the motion is undone. Only the lost members and one survivor see that, and the survivor lies by silence.
It can bring the very bytes that an honest one brings in the first, certificate and all, since no proof shows that nothing followed. So a fleet that restores the decision in the first also does in the second, where one liar then frees a turbine with a crew aboard,
gives a thief's key the right to, or has the wrong platform speak for it. Nor would it take a liar: an honest survivor may just have gone dark in between. To leave the decision out costs asking again.
The draft's tail has the same end, but there the stewards are shown it, and account for every crew before they approve. Their word, or that of those who signed, is what a late decision lacks, and to give it is to make the decision again.

It was also tried. The former design restored rows and enrolments for ten minutes, and three rounds of fixes to that ended in [last-2](last-2-a-removed-key-for-a-namesake.md), which is the second history.
`a_key_that_only_a_dark_survivor_saw_enrolled_signs` is expected to fail.

A survivor that saw too many of the draft's attesters replaced still can't adopt. To it, that draft is just what [retired keys could forge](rosters-1-a-refounding-forged-with-retired-keys.md).
And while the only survivor that knows of a crew is dark, the fleet can't know either.

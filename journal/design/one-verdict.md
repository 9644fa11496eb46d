# One verdict, and nothing unverified

A review found two faults with one cause: we had asked whether a thing was signed, and not what else could be done with it. Both are mended in f8fefd4.

## A motion had as many verdicts as copies

Approvals were good in anyone's proposal, and were spent only after expiry had been checked. So an override that its stewards saw refused as expired could be copied out of the
order and take effect. And a liar that copied one from its pool could get in first, so that the stewards saw *theirs* refused while the turbine was freed.

Spending approvals first mends the one. For the other we weighed three ways, and built the last.

| | |
|---|---|
| The motion's hash is the decision's id | A liar could bring it without its approvals, and have that be the verdict on its own removal. |
| A copy repeats the first verdict | The ledger forgets a motion when it lapses. A copy that waited out a cut would still be told "lapsed" of something that took effect. |
| **The motion names its one proposer** | Another member's copy leaves no entry. The price: if that node goes dark, the stewards sign again. |

Its relative was the named member showing the motion first without approvals, and later with. So every entry spends its motion, and a member may have sixteen unapproved ones
remembered. People's signatures were then built the same way from the start.

## A forgery could drop the real thing

When an event was ordered, the node asked of each proposal in it whether it was spent, and if so dropped that origin from its pool. A forgery dated zero is spent once its
supposed author has restarted some thirty times. So a liar could empty every pool of an honest member's saved lockouts.

The pool now asks about its own copy. And what comes from a peer is an `UnverifiedProposal`, which gives up its date and its decision only to `verify`. We chose that over
a `Verified` wrapper, which would have left the raw accessors open. The compiler then found the relative: a forgery in any event put off the offering of the real proposal from 1.5 s to 12.

The review's simulated liar now loses none of 40 lockouts, after 30 starts or 34. The tests that we keep are the pool's own.

# Three tests of refounding failed, and the ledger was right

## A doubt that comes after an enrolment
`drawn_refoundings` failed at seed 185 on 827e042c: Sam could not end his own hold. A dark survivor made his key
void, the new fleet enrolled the same key again, and then the survivor's doubt of it was ordered. The ledger refused
the ending as `in_doubt`, which keeps the turbine held. That rule is as in da2b0bd, and is right: those who enrolled
the key may not have known of the doubt.

The test took any enrolment for an answer, even an earlier one. Its draws follow the ids of grants, so a change to what
is hashed moved that rare order into its 300 seeds, and a later one moved it out again. Of about 6,000 further seeds,
3 failed in the same way. Now an enrolment answers only earlier doubts, the refusal is required, and a further enrolment
must let the owner end each hold. Seeds 0 to 6,599 pass, and so do the 300 on 827e042c.

## A forker that was left out
`refound draft` now leaves out a proven forker. The case that has one fork again in the new fleet passes `--keep`.

## A name at a deaf node
The case of a key that was left out makes p1 deaf, and then asks it for a dispatch to T8. After 3 to 5 s p1 is not
current, and the command takes no name for a lockout. The case ignored that error and waited for p3. With a pause of
5 s, da2b0bd fails too. Five copies on one core all failed so. With the lockout's id all five hold.

# Three tests of refounding

## A doubt that comes after an enrolment
Seed 185 of `drawn_refoundings` showed [a fault of the ledger](a-key-doubted-after-it-was-enrolled-again.md). Of about
6,000 further seeds, 1402 and 3960 showed the same. Seed 6219 has no void: the key was revoked, enrolled again, and then
doubted. There the refusal is right, since those who enrolled it may not have known of the doubt, but the test took any
enrolment for an answer. Now it requires that refusal, and that a further enrolment lets the owner end each hold.
After a void it demands what it did before. The three seeds are kept.

## A forker that was left out
`refound draft` now leaves out a proven forker. The case that has one fork again in the new fleet passes `--keep`.

## A name at a deaf node
The case of a key that was left out makes p1 deaf, and then asks it for a dispatch to T8. After 3 to 5 s p1 is not
current, and the command takes no name for a lockout. The case ignored that error and waited for p3. With a pause of
5 s, da2b0bd fails too. Five copies on one core all failed so. With the lockout's id all five hold.

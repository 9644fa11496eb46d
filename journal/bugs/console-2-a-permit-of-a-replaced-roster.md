# console-2: a permit of a replaced roster

**How it showed.** One liar of four and one retired key forged a permit of epoch 0. Both checkers took it, though they knew of epoch 1.
The review of d77cf73 found it.

**Cause.** They checked a permit against the roster of its own epoch, and no other.

**Fix.** Refusing what is dated after the epoch's close would let a backdated forgery pass. So the attesters are weighed again, in the newest roster that the
checker knows, counting only those who still have the same key. If they hold over a third, one of them is honest, and an honest member attests only to
the one order. Otherwise the command exits 1 and the phone says *Can't tell*.

**Tests.** The case `permit_of_a_replaced_roster`.

**Cost.** A certificate has little over a third, so a true permit may have to be printed again after a change of keys or weights, or an admission.
Without `--rosters` the command knows of no later roster, as the threat model says.

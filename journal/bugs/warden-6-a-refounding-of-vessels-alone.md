# warden-6: a refounding of vessels alone could never link

**How it showed.** A tester refounded a fleet with two survivors that had no address. No step warned, and the new fleet could not order the motion that would give one an address (M13, D17).

**Cause.** Founding and motions see that a platform remains. A refounding did not.

**Fix.** A draft that leaves several members and no address is refused. The refusal says to keep one, give it an address, and readmit the rest.

**Tests.** The case `a_fleet_of_vessels_that_can_not_link_is_not_founded`, which also follows that advice.

**Cost.** None.

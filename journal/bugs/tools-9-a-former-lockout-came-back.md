# tools-9: a refounding brought back a former lockout, and a person's lock was refused

The design of [refounding-1](refounding-1-the-order-is-kept.md) has since taken the place of all this, and mended what is called open here.

**How it showed.** A tester of the operator's tools saw it once in random work, on real processes. A turbine was released and locked out again, and a person locked on, all after the checkpoint.
The new fleet had the former lockout, refused the later one and the lock, and the turbine could be released with her aboard.

**Cause.** A release is never repeated, and a lock counted only on the very lockout that it named.

**Fix.** In a refounded fleet, a lock whose lockout is not live hangs on the lockout of the turbine that its person signed for. That keeps the locks of [verdicts-5](verdicts-5-a-survivors-pending-lockout-won.md) too.

**Test.** The case `a_lock_outlives_a_refounding_that_brings_back_its_turbines_former_lockout`.

**Cost.** The entry of such a lock names a lockout that it does not hang on.

**The crew.** The later lockout is still refused. Its crew is now [restored](keeper-4-grants-expired-during-a-refounding.md), and goes to the lockout that has the turbine, as a lock does. That needs a register, since only a person's signature names the turbine.
The test is the case `a_crew_outlives_a_refounding_that_brings_back_its_turbines_former_lockout`.

**Open.** A left-out clear is never repeated either. So a crew is still refused if the new fleet has the former crew on its turbine. `adopt` lists it. One that the new fleet has on its former turbine [now shows on both](third-3-a-stale-dispatch-took-a-crew-off.md).
To let it take the former's place was weighed: nothing proves that it was granted, so one liar could then take a true crew off a turbine. To repeat the clear or the release would free a turbine until what followed came, which another survivor may have to bring.
`a_crew_outlives_a_refounding_that_leaves_out_the_return_of_the_crew_before_it` is marked as expected to fail.

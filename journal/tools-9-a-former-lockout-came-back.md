# tools-9: a refounding brought back a former lockout, and a person's lock was refused

**How it showed.** A tester of the operator's tools saw it once in random work, on real processes. A turbine was released and locked out again, and a person locked on, all after the checkpoint.
The new fleet had the former lockout, refused the later one and the lock, and the turbine could be released with her aboard.

**Cause.** A release is never repeated, and a lock counted only on the very lockout that it named.

**Fix.** In a refounded fleet, a lock whose lockout is not live hangs on the lockout of the turbine that its person signed for. That keeps the locks of [verdicts-5](verdicts-5-a-survivors-pending-lockout-won.md) too.

**Test.** The case `a_lock_outlives_a_refounding_that_brings_back_its_turbines_former_lockout`.

**Cost.** The entry of such a lock names a lockout that it does not hang on.

**Open.** The later lockout and its dispatch are still refused, and `adopt` lists them. To repeat the release would free the turbine until the later lockout came, which another survivor may have to bring.
`a_crew_outlives_a_refounding_that_brings_back_its_turbines_former_lockout` is marked as expected to fail.

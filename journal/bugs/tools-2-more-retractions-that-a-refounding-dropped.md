# tools-2: three more retractions that a refounding dropped

**How it showed.** A tester of the operator's tools found it, on real processes. Each time a turbine was safe to board after NOT isolated.

- With no register, a dark survivor's pending retraction had a name that fitted two turbines, and only one was retracted again.
- The turbine's lockout was older than the register, which did not list it.
- The motion that gave the turbine its platform was left out too. The platform's retraction was refused, and the lockout and its crew were granted again.

**Cause.** The new fleet doubted only turbines whose platform its register knew. For the rest, survivors signed retractions of their own, by a guess at what had been meant.

**Fix.** The guess is gone. A refounding doubts every lockout that is made again, and every one that it keeps on a turbine which any member may retract, whatever the survivors know.
And they forward each other's retractions as they were signed, so those hold for a turbine's next lockout too.

**Tests.** The cases `a_pending_retraction_with_two_readings_outlives_a_refounding`, `a_pending_retraction_of_a_turbine_that_the_register_lacks_outlives_a_refounding`
and `a_retraction_outlives_a_refounding_that_leaves_out_its_turbines_platform`.

**Cost.** A trial fleet needs a word for each lockout after a refounding. Where nobody can give one, the lockout must be released and made anew.

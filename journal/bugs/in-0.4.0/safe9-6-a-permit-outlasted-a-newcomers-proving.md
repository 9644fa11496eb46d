# safe9-6: a permit outlasted a newcomer's proving

**Who found it.** An independent tester of what makes a turbine safe.

**How it showed.** T044 joined a string and was proved dead for 2 minutes. The permit of T041 said to board within 5.

**Cause.** The time to board went by the permit's basis, which covers only the turbines that were locked out together.

**Fix.** It is capped by every proving of the worksite.

**Tests.** `permit_does_not_outlast_the_proving_of_a_turbine_that_joined_its_string`.

**Cost.** None. The permit's text still names no proving of a newcomer.

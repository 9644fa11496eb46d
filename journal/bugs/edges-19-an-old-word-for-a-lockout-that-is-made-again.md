# edges-19: an old word counts for a lockout that a refounding makes again

**How it showed.** After a refounding's checkpoint, a turbine is locked out, called isolated, and then NOT isolated. In the new fleet the platform's retraction
is granted again, and then another node's lockout, under its old id. The old `true`, which a plant may have retained, names that id and no retraction. It is granted,
and with a crew sent the turbine is safe to board. Shown on the ledger alone, with the order dictated.

**Cause.** To name a lockout is taken for naming every retraction before it, since nobody knows its id earlier. That is untrue of one that is made again.
The step of [edges-16](edges-16-an-old-word-names-a-new-retraction.md) is added only to lockouts that are in the inherited ledger.

**Found by** the fixer of edges-16, by reading. Its own fixer found two relatives. An inherited lockout that had had no word got no step, so an old word could name the position
of its first new retraction. And the step counted the lockout's refoundings and not the fleet's, so a second refounding could give one out twice.

**Fix.** In a refounded fleet a node puts that fleet's id in each lockout that it proposes (`Request::after`), and nobody knew that id earlier. A lockout without it is treated as an inherited
one: it starts with a `retraction`, and needs a word if the register gives its turbine a platform. Every such lockout adds the step once for each refounding of the fleet.
New lockouts are as before, so OPC UA bridges still answer for them by themselves.

**Tests.** `no_word_from_before_a_refounding_counts_for_a_lockout_that_is_made_again`, `no_word_of_a_former_fleet_names_the_first_retraction_that_is_made_again`,
`after_a_refounding_a_turbine_needs_one_word_and_a_lockout_that_is_made_again_its_own`.

**Cost.** A byte in every proposal, and 32 more in a refounded fleet's lockouts. One that was only pending at the refounding waits for a word too.

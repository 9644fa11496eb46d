# leads7-10: a NOT isolated by a lockout's id was lost at a vessel that was behind

**How it showed.** An independent tester of the manual's warnings gave the id of a lockout that the vessel had missed in a cut. The command refused, and after the cut the turbine was safe.

**Cause.** A retraction must name a turbine, and the node could not look the id up.

**A fix that was undone.** A node that was not live kept the report, and proposed it once it was live. The tester's case held. But the node still answered 409, which promises that a request never enters the order, and two cases of the check from outside caught that.
A sound fix must answer 503 `sent_unsaved`. That changes a documented answer, the command's handling of ids, and four tests, and it has not been built.

**It is open.** `not_isolated_by_an_id_that_its_node_has_missed_bars_the_turbine_after_the_cut` is expected to fail. The refusal is plain, and asks for the turbine's name.

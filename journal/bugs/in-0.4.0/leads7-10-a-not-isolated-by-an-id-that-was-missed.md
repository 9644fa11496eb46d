# leads7-10: a NOT isolated by a lockout's id was lost at a vessel that was behind

**How it showed.** An independent tester of the manual's warnings gave the id of a lockout that the vessel had missed in a cut. The command refused, and after the cut the turbine was safe.

**Cause.** A retraction must name a turbine, and the node could not look the id up.

**Fix.** A node that is not live keeps the report with the others that it can't yet judge, and proposes it again once it is live. It still refuses, and asks for the turbine's name.

**Tests.** `not_isolated_by_an_id_that_its_node_has_missed_bars_the_turbine_after_the_cut`.

**Cost.** The report is kept in memory only, and under its token's name. Its speaker has been told that nothing was barred.

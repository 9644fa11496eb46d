# steward-2: a survivor with no vote had not saved what it called final

**How it showed.** A tester had a member of weight 0 call a dispatch final, and lose power 30 s after the rest of the fleet was lost. The refounded fleet had no crew there, and released the turbine (M13).

**Cause.** What leads to a verdict was appended to the log, and waited for the flush of the node's next event. A node that signs none never asked for one.

**Fix.** A node asks for a flush within a second of any new position, as it does for a proposal that it holds.

**Test.** The case `a_crew_outlives_a_power_cut_at_a_survivor_with_no_vote`.

**Cost.** Up to one flush a second at a node that does not vote, or whose rounds are slower than that. It was not measured.

**What is left.** A survivor that loses power within that second has only the proposal, which `adopt` lists if it is its own. It is then as if only the lost members had known the verdict.

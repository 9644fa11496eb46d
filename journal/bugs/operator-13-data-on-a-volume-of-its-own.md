# operator-13: `adopt` stopped halfway if `data/` was a mount point

**How it showed.** A tester of the operator's tools mounted a volume at `data/`. `adopt` moved genesis aside and then failed, so the node could start in neither fleet.

**Cause.** It swapped the fleets' data by renaming `data/`, which can't be done to a mount point.

**Fix.** If a folder can't be moved out of `data/`, the new data is made within it, and the old goes to `data/fleet-ID/`, file by file. This too can be stopped anywhere and run again.

**Test.** `an_adoption_on_a_mount_point_can_be_killed_at_any_step_and_run_again`, which kills it at every rename.

**Cost.** On such a node, emptying `data/` deletes the old fleet's data too.

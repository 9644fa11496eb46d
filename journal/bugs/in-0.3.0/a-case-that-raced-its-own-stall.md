# A case of refounding raced its own stall

**How it showed.** `what_a_restarted_survivor_had_saved_outlives_a_refounding_control` failed once in a full run, on an assertion with no message. Its name suggested that a saved lock had been lost.

**It was no loss.** The case had only one assertion with no message: that `lock-on T1` exits as pending. That comes before anything is saved, restarted or refounded.

**Cause.** The case kills two nodes of four, waits 2 s, and then names the lockout by its turbine. The command takes a name only from a node that is live, and it looks the name up after it has unlocked the person's key.
On a busy machine the node can have stopped being live by then. The command then says "nothing was proposed", and exits with 1, which is right.

All of these runs are of 0.3.0's real programs:

| Runs | Result |
|---|---|
| 120 as it was, twelve at a time | All held, so the failure itself was not reproduced unaided. |
| 16 at a load of 150 to 250 on 32 cores | All held. The command ended 3.3 to 5.4 s after the kill. |
| 4 that wait until the node is not live | It was live for 4.0 to 4.8 s after the kill. All four failed on that assertion, with nothing pending. |
| The same 4, naming the lockout by its id | All held, and the lock outlived the refounding. |

The failed run left no output, so this cause is inferred. Any other exit of that command would also have come before the part of the case that can show a loss.

**Fix.** The case names the lockout by its id, as the command advises, and its assertion prints what the command said. `adopt_lists_what_is_pending_and_protects_at_a_node_that_it_refuses` had the same race, and the same fix.

**Since then** a command takes a name at a node that is not live ([week-28](week-28-a-name-in-a-cut.md)), and both cases name the turbine again.

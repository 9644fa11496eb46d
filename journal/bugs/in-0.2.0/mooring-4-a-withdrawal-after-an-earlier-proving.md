# mooring-4: a withdrawal is final though an earlier try at a proving stands

**Found by** an independent tester of decisions, disks and keys.

**The promise.** `docs/locks.md`: a withdrawal is `too_late` if another try came first. That page also says to take back a proving with NOT isolated.

**How it showed.** A proving was granted. The same two people signed it again at a cut-off node, and withdrew it there. The withdrawal was final, and the turbine stayed safe to board. With the tries in the other order it is `too_late`.

**Cause**, from reading the code. `Work::is_done` counts only a proving that was granted after the withdrawn one was asked for. It treats a word of isolation alike.

**Fix.** The withdrawal is too late while any proving stands. So is that of a renewal, though it still voids the renewal.

**Test.** `old_disks.proving_is_withdrawn_after_an_earlier_try_was_granted`.

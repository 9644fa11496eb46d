# scada-3: a null wrote an old value over a later one

**How it showed.** In two ways, both with the quality `bad`. A null of a shared key, in a cut, put that node's value over one that another node had written since. And a null after a restore hid a later reading whose holder was away. A tester of the bridges' fixes found both.

**Cause.** A null writes the node's last value again. The fix of [plant-9](plant-9-a-mark-hid-a-lost-reading.md) knew only stale marks.

**Fix.** A null of a shared key that finds its node not live waits until that has been live, or following, for 30 s. A bad mark moves to a later reading of a lost branch, as a stale one does.

**Tests.** The cases `null_of_a_shared_key_in_a_cut` and `null_after_a_restore_while_the_holder_is_away`.

**Cost.** Such a shared key keeps its quality through the cut, at its own node too, and a reading that another node gives meanwhile is marked bad.

**What is left.** Until a node has noticed its cut, or heard the later write, it still writes its own value back. Only a write of a quality with no value would end that, and observed state has none.
The case `null_of_a_shared_key_early_in_a_cut` is expected to fail. It rests on a race, so it is played on request.

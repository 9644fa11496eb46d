# scada-3: a null wrote an old value over a later one

**How it showed.** In two ways, both with the quality `bad`. A null of a shared key, in a cut, put that node's value over one that another node had written since. And a null after a restore hid a later reading whose holder was away. A tester of the bridges' fixes found both.

**Cause.** A null writes the node's last value again. The fix of [plant-9](plant-9-a-mark-hid-a-lost-reading.md) knew only stale marks.

**Fix.** A first fix had a null of a shared key wait out a cut, which a node may not have noticed yet. A null is now [a mark](plant-9-a-mark-hid-a-lost-reading.md), which moves to any later value that it
had not seen, and that wait is gone.

**Tests.** The cases `null_of_a_shared_key_in_a_cut`, `null_of_a_shared_key_early_in_a_cut` and `null_after_a_restore_while_the_holder_is_away`, and
`a_mark_in_a_cut_moves_to_a_later_value_of_a_shared_key_and_not_to_an_earlier`.

**Cost.** A reading that another node gave before the null, by the two clocks, is marked bad. Each null is an update, even of a value that is bad already.

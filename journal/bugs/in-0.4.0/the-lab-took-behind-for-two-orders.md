# The lab could not tell a node that ended behind from a second order

**Found by** an audit of the known issues (K46).

**How it showed.** A real run of `forkers` broke the check `one order`, and nobody could say afterwards whether the fleet had split.

**Cause.** One check covered both, and the next run replaced the record.

**Fix.** They are two checks, and a broken run's record is kept. [Four starved runs of that seed](../../design/forkers-and-one-order.md) had one order.

**Test.** `a_node_that_ends_behind_is_caught_and_is_not_taken_for_a_second_order`.

**Cost.** A copy of each broken run's record.

# boarding-6. A bridge's `true` with no connection passed for an operator's

Found by an independent tester of boarding.

**How it showed.** It got 202, and outlived the bridge and the plant.

**Cause.** No `connection` meant by hand.

**Fix.** By hand takes an operator's token, and a body with no such field. Any other gets 409 `not_listening`. See [watches](../../design/safe-needs-a-watch.md).

**Test.** The case `word_of_a_bridge_that_hears_no_plant`.

**Cost.** A program that said `true` with a telemetry token must now report a connection.

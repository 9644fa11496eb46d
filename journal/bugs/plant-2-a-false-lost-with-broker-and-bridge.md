# plant-2: a `false` was lost with broker and bridge

**How it showed.** The plant said `false`, and a power cut took broker and bridge before it was proposed. The broker came back first, with its old `true`, and the turbine stayed safe to board. A tester of the bridges' fixes found it.

**Cause.** The fix of [edges-20](edges-20-a-silent-plant-stayed-isolated.md) doubted a broker only when a connection had failed. A bridge that starts can't know what the broker has been through.
Its fixer found a second way, by reading: where the old `true` had never been ordered there was nothing to take back, and the bridge went on to propose it.

**Fix.** Every start takes back a `true` that stands. A `true` that was retained or queued before the bridge subscribed is never passed on. If it would have counted, `false` is proposed, so that the plant is asked again.

**Tests.** The cases `false_lost_when_broker_and_bridge_crash` and `false_lost_behind_a_true_that_no_bridge_had_heard`. A start now retracts by itself, so `no_while_the_bridge_is_away_and_no_word_stands` shows that the queue is still read.

**Cost.** After each restart of the bridge the plant or an operator must give the word again, and `not_isolated` is raised if people are aboard.

## A first `false`

A turbine that needs no isolation, and has had no word, has none to take back, so a first `false` that the broker lost left it safe. The bridge can't tell a broker that
crashed from one that did not, so every gap must count. It tells its node which connection it [listens](edges-20-a-silent-plant-stayed-isolated.md#a-dead-bridge) through. When that changes,
the node retracts for each such turbine, with or without a lockout. A bridge's very first connection is no gap.

**Tests.** The cases `first_false_lost_when_broker_and_bridge_crash` and `first_false_lost_before_the_lockout`.

**Cost.** After each restart of a bridge or its broker, such a turbine needs one word, from its plant or an operator. `--turbine` can leave out those that have no plant to speak for them.

## Tests that the fix had blunted

Since a start retracts by itself, `no_while_the_bridge_is_away` and `no_after_a_pending_yes` held even if the plant's `false` was never read, and so did most of those that restart
a bridge. A retraction that is made in doubt now gives that as its reason, and the plant's own gives none. Those cases ask for the plant's own.

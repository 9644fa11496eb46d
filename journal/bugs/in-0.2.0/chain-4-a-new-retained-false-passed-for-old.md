# chain-4: a new retained `false` passed for an old one

A lead of an independent tester of the clients and connectors.

**How it showed.** While the bridge is away, a plant retains a `false` that the broker does not queue, and goes back to its earlier `true`. That `true` cancels it.

**Cause.** Any `false` that a subscription brought might be the one that a plant had left there long ago.

**Fix.** The bridge notes on disk whether a topic may retain a `false`. If it did not, one that a subscription brings retracts.

**Test.** `brokers.retained_false_that_was_not_queued`.

**Cost.** A broker that crashes and brings back an old retained `false` retracts. A second `false` at QoS 0, on top of a first that was never cleared, leaves the broker as it was, so nothing can tell it. [vouch-1](vouch-1-a-retained-false-over-an-older-one.md) has since replaced this fix.

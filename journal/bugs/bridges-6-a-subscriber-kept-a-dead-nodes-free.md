# bridges-6: an OPC UA subscriber went on seeing `Free` after the node had died

**How it showed.** A tester's SCADA client took ten changes to a message, of 60 turbines. When the node died, a third of them stayed free and Good.

**Cause.** Every variable changes at once then. The library keeps 20 messages for a subscription, drops the oldest, and never sends their values again.

**Fix.** It keeps as many messages as a subscription's items can queue changes, which is 10,000.

**Tests.** The cases `opcua_subscriber_that_takes_10_at_a_time` and `opcua_subscriber_that_takes_1_at_a_time`.

**Cost.** A slow subscriber may take a few MB, by arithmetic. It learns of a change only once it has fetched those before.

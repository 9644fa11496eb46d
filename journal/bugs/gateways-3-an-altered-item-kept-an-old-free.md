# gateways-3: a monitored item that was altered kept an old `Free`

**How it showed.** A SCADA client set an item to Sampling, the turbine was locked out, and the client set the item to Reporting. It kept `Free = True`, of good quality. A tester found it, on real processes.
So did one that made an item's queue shorter, and one that enabled an item, until that was next sampled.

**Cause.** The library looks at an item's queue only when a change has just been sampled. And when it shortens a queue that should lose its oldest, it drops the newest.

**Fix.** Whenever a client alters an item or its mode, the server samples it, and has the subscription send its latest values again (`opcua/src/values.rs`).

**Tests.** The cases `opcua_item_goes_from_sampling_to_reporting`, `opcua_slow_item_goes_from_disabled_to_reporting` and `opcua_items_queue_is_made_shorter`.

**Cost.** After each such request the client is sent every value of that subscription once more. `BadNoCommunication` now has a server time.

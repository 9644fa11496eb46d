# An unbroken, dated chain

Testers found a dozen ways in which a bridge called a wrong value good. A session covered all that a connection brought, so good was what was left when no loss had been noticed. Now `bridge/chain.rs` says of each write whether it is vouched for. The rest is saved under a session that is never reported, which every reader already calls stale. No format changed.

The options below were argued. Only the chosen ones were built, and the first one for the queue.

| Question | Option | Outcome |
|---|---|---|
| A broker's queue | End the session at the probe | Built and taken out. The queue was good until the probe came. |
| | Trust it if the broker did not crash | Only `$SYS` says so, which no standard has. |
| | **No date before the probe** | Chosen. |
| A set after a gap | Current once each of its elements is said again | An empty set that lost `GAS` is then current at the next `insert`. |
| | A session for each set | A node lists 256. |
| | **Stale until it is said whole** | Chosen. It takes a new payload, and plants must change. |
| Age | Write a shorter `stale_after_s` | The write itself may wait for the node, and can't change under its idempotency key. |
| | A `source_time` from the bridge's clock | History would show a time that no source gave. |
| | **The bridge marks what falls due** | Chosen. One way serves sets, late readings and absent fields. |
| A reading with an earlier time | Keep the newer one good | A clock that is set back would freeze its sensor as good. |
| | **Show it, stale** | Chosen. It is right in both histories. |
| A backfill | An update that is only for history | A node of 0.2.0 could not read the batch. |
| | **End each batch with the present value** | Chosen. A trend counts that once. |
| A Sparkplug bridge that stops reading | Ask for births whenever its 256 places fill | A large rebirth fills them, and would ask for the next. |
| | **Keep 32 MB, and ask if that fills** | Chosen. |

## What it rests on

MQTT orders messages only within a topic. A probe dates another topic's only if the broker keeps one queue for each client, as Mosquitto does. No other broker was tried.

The bridge publishes no Sparkplug `STATE` and waits for no message that is out of order, though the specification asks both of a host. Neither gives a wrong value: the second costs a rebirth.

## The oracle

In `tests/cases/numbered.py` sources count through a fault and then fall silent, so what is wrong stays wrong. On real processes it found each of the ten bugs that were planted in the bridge, in one run each. Two more are listed, in history and trends, and were not played. With none, two runs of 32 episodes held, of about four minutes each. It has one plant and no node with interests, so it missed what a tester then found with two plants in one set.

# When an OPC UA server's `true` counts

All figures are from real processes and asyncua on one machine. No real controller was tried.

## The problem

Release 0.3.0 took a boolean's word for whichever turbine the bridge's settings named. Testers found five ways in which that called a running turbine safe.

| Find | What happened |
|---|---|
| closing-3, hatch-1 | Two sources' ports were swapped, and the running turbine got a permit. Under a mistyped `name`, every `false` was refused. |
| hatch-10 | After a session was lost as the bridge subscribed, the bridge waited a minute to subscribe again, and believed `true` meanwhile. A server that refused subscriptions only earned a warning. |
| outside-1 | A server stayed `Running` with `ServiceLevel` 1, "no data". Its last `true` counted. |
| outside-2 | A server granted a queue of one. A `false` of 0.3 s was overwritten, and history lost 18 of 21 values with no gap. |
| outside-6 | On a platform's unset clock, the server's pinned certificate was not yet valid, so its `false` was never read. |

The rule now is that a `true` needs each of its premises shown afresh, and a `false` needs none.

## Who names the turbine

| Option | Why not |
|---|---|
| The server's string alone | A controller that is loaded with its neighbour's program names the neighbour. Nothing would catch that, and two sources could speak for one turbine. |
| The certificate's URI | One gateway serves many turbines under one certificate. |
| The string must agree with `name` | Chosen. One slip on either side shows as a disagreement. |

A first draft let the string be anywhere on the server. On a gateway, a slip in the address of the boolean alone then still gave one turbine's `true` to another. So the string must be beside the boolean. A gateway that keeps all turbines' tags in one folder and one namespace [needed a further check](what-an-opc-ua-bridge-cannot-check.md).

On a disagreement either name may be the wrong one, so the `false` goes to all of the platform's turbines. Each of those has a second speaker for this. With one shared speaker, the neighbour's own `true` would answer the retraction twice a second.
An empty string after a right one does not count as a disagreement. Otherwise each restart of a controller would bar its neighbours, perhaps with people aboard.

A file with a slip is salvaged and not refused, since a bridge that does not start carries no `false`, and a proving would stand.

**Cost.** A settings file of 0.3.0 gives no word until it has `turbine`, and meanwhile any running turbine bars its platform. Each source takes two more reads, twice a second.

## Subscriptions that are weaker than asked

A `true` counts only once the subscription has notified it. That one condition covers a refused subscription, a dead one, and one that a reloaded program has left on an old variable.
A full queue with no `false` on either side, and a lost notification, count as a `false`. With a queue of one, a controller that goes from `true` to Bad therefore retracts.
If the server samples more slowly than ten times a second, the bridge reads that often itself.

For history the first plan was a gap before every value that fills its queue. With a queue of one that is every value, and each gap's mark shows the value as stale for one flush. So the bridge asks such a server to publish after each sample, and lists a gap only if the server's own times show a longer lull than the queue can hold.
A server that refuses to publish faster has a gap before each value, which is the truth.

The tester's case held whenever history had any gap at all, which is why it once held with 18 values missing. Its copy demands a gap that spans the saved values on either side of each skip, and that a skip happened.

## The service level

Level 0 means "maintenance", and is also what a server shows that never sets a level. To always believe 0 would make such servers useless, and to ignore it would believe a server in maintenance. The bridge notes on disk each server that has shown a higher level. A server that is first met in maintenance is still believed.
A degraded server (2 to 199) need not say which values are affected, so its `true` does not count, and its readings are `uncertain`. To end the session would have lost them.

## Dates

A pinned certificate's dates are only logged, for turbines and for SCADA. To take the `false` and not the `true` was considered. It would stop work at every controller whose certificate has run out, and the key is no less the one that a person pinned.
The bridge's own certificate is valid from 1970 to 2099, and is flushed (outside-10). An older one that is out of date is named in the log and kept, since servers that trust it would refuse a new one.

## Tests

`opcua_isolation`, `opcua_readings` and `opcua_certificates` in `tests/cases`, and the unit tests of `changes.rs`, `health.rs` and `identity.rs`.

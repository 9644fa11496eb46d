# What release 0.3.0 would misread

During an upgrade, nodes of 0.3.0 read what upgraded nodes write, and can't be changed. So the writer must say nothing that they would misread, and leave out nothing that they rely on.

**When that ends.** A node of 0.3.0 hangs up once it learns of rules 8. Until it learns of them it is not live, and is sent no telemetry, since its roster is out of date. So `RULES_WITHOUT_0_3_0` is the one test that is needed.

## The crowd mark

[A crowd's write](a-crowd-outranks-by-date.md) leaves earlier values unnamed, and 0.3.0 would show such a value with no doubt if it came back. This was found by reading.

| Option | Verdict |
|---|---|
| Send no telemetry to a neighbour on wire 10 | By argument. That neighbour would still hear heartbeats, and could show frozen values as good. |
| Name every rival until each member has announced rules 8 | By argument. One vessel that is laid up would keep the whole fleet's registers dear, for no gain. |
| **Name every rival until the fleet is on rules 8** | Chosen. |

`under_rules_7_a_crowds_replaced_values_never_come_back` shows it among simulated replicas. It was not shown on a real node of 0.3.0, which would have to hold one writer's stream without another's that the first had seen.

**The cost**, simulated, for the night of the upgrade. A node is pushed 39 bytes for each write where 20 members write a register five times a second, and 345 where 60 write it once a second. Under rules 8 it is 16 and 36.
The rate limit of 0.3.0 did not come back, since it refused whole batches, alarms included. So nothing but the clients holds a register's rate under rules 7. A fleet that comes from 0.3.0 has lived within that limit.

## Claims: a turbine wrongly safe

With no register, 0.3.0 calls a turbine safe unless a member *claims* it in its heartbeats and doubts it. This release had dropped claims, since it calls nothing safe there.
So an upgraded platform's first heartbeat ended its claims. **On four real nodes, two turbines whose bridge was dead went from `unknown` to safe at a node of 0.3.0**, when their platform was upgraded.

Under older rules and with no register, an upgraded node now claims and doubts every turbine that it has a record of, and all that have had no report (`presence/old_claims.rs`).
`released.with_no_register_a_node_of_0_3_0_still_misses_the_dead_bridge_of_an_upgraded_platform` failed before, and holds now.

## What else was read

We compared the two releases' sources for telemetry and heartbeats. None of these rows has a test of its own.

| New in this release | At a node of 0.3.0 |
|---|---|
| Floors, in place of tallies that have no room | It shows nothing for them. Its own writers dropped those tallies with no trace, at the same sizes or sooner, as its known issues say. |
| The remark `Unheard`, and the facts `#names` and of recovery | It folds the remark to nothing, and passes over hidden keys that it does not know. |
| Notes of adds that may be repeats | They have the form of its own, so it shows the doubt. |
| A setback for a clock that is only behind the fleet's time | It may list no gap for it. Its own writers signed nothing there, as its known issues say. |
| A platform lists no lockout that has had no report | A turbine that needed none turns `unknown`. |
| A second line for a plant, and objections by other members | It passes over them, and may not relay a heartbeat that is too long, which makes a turbine `unknown`. |

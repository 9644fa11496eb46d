# A value whose author is behind

## The problem

Five real nodes on geostationary links wrote 50,000 updates a second. On 0.3.0 no node stepped down in 220 s, and alarms that were 12 to 70 s old were shown as good. There were two faults:

- A change of over 16 kB is fetched and not pushed. Fetched bytes counted as strain only on a link of under 1 Mbit/s.
- `delayed` was set only for authors that were taken on a period. A node that held a neighbour's claim for a minute still showed its old values as current.

Mending only the first would leave the minute before a node steps down. It would also leave authors that a node must take live, and an author whose own uplink is the narrow part.

## The design

Fetched bytes now count on any link. An author is *behind* once a claim or its own [head](ask-the-author.md) has gone unmet for 4 s beyond the time between its pushes. It stays behind until a
claim is met in time, since what a slow fetch brings is already old. All of its values are `delayed` meanwhile, and the node asks for its bulletins, so that alarms do not wait for the readings.

| Option for the evidence | Verdict |
|---|---|
| The age of the last snapshot | No. A quiet author and a slow clock look the same as lag. |
| Only what the author has signed | No. It misses an author that is dark or runs 0.3.0, and the proof must cross the very link that is full. |
| Any neighbour's claim | No. One liar could mark every value. |
| **A claim, unless the author's head has refuted that neighbour in the last minute** | Chosen. The head is asked for only if a client reads the author. |

A `fleet/` key is marked only if the author that is behind has written it. Otherwise one flooding member would make every shared key uncertain.

## What it gains and costs

With the same five real nodes and load, the reader stepped down within 140 s, no alarm that was shown as current was over 12 s old, and at the end every platform's alarm came live
(`stepping_down.a_node_on_a_wide_link_steps_down_under_ten_times_the_telemetry`, on a crowded machine). `overload.rs` plays the same among simulated replicas.

A node that is not behind sends nothing more. A false claim on an author that nobody is reading marks that author, so the first read may show `delayed` for a round trip.
Alarms that come by bulletin from an author that is behind stay marked until the node steps down, because only a node with a period audits its feeds for withheld bulletins.
An author still pushes live to the few nodes that keep its second copy, so their links stay busy after they step down.

# A bridge says what it hears, and takes nothing back

## The problem

At da2b0bd a bridge had only one way to say that it could not hear: to write something. For isolation it proposed `false`.
For values it marked each key stale. Both went wrong in the same way.

- A plain restart, which every upgrade causes, made a final NOT isolated with people aboard. With OPC UA it stayed until the
  turbine was switched false and true again.
- A bridge that is dead, stuck or cut off writes nothing. So its values stayed `good`, and those with no time for ever.
- To mark a key, a bridge must know of it. After a lost disk it didn't, so it scanned the node every 15 s, kept a list of keys
  in `pki`, and kept nulls in a file until the node had caught up (`gone.rs` and `down.rs`, 214 lines, and their part of `writer.rs`).
- A controller that died behind a living broker was never noticed.

## What we chose

A bridge reports every second which *connection* it has to each turbine's plant and which *sessions* of values go on
(`bridge/reports.rs`). Each job refreshes its own part, so a stuck thread drops out like a dead process. The node does the rest.

## Options for "the plant said it afresh", in MQTT

An unretained `true` may have waited for days in the bridge's own queue at the broker, and looks like any other.

| Option | Outcome |
|---|---|
| Wait for 500 ms of quiet, or for a retained message, to find the queue's end, as before | Plants now repeat. Sixty turbines at 5 s are never quiet, and nothing is retained. Kept only as the fallback. |
| A second connection with a clean session, on which all is fresh | Each `false` then comes twice, at any distance. A late copy would retract the plant's answer. Not built. |
| A time in the payload | It trusts the controller's clock, which is the fault that `opcua-clock` was. Not built. |
| Probes from the bridge to itself, which date whatever follows them | Chosen. One rule covers a backlog, a paused bridge and withheld acknowledgements. `hearing.trues_that_queued_beside_a_plant_that_is_never_quiet` holds. |

Probes also let us drop the rule that acknowledged a `false` from memory once 16 messages waited. With repeats that would have
happened within seconds of a node's going down.

A plant that was written to the old guide leaves a retained `false` behind, and then says `true` unretained. To take that for
news would bring back the alarm at each restart. To ignore it would lose a real one. So while a `true` stands, it makes the
turbine unknown for 15 s, and is proposed unless the plant speaks.

## Options for sessions

| Option | Outcome |
|---|---|
| One for each Sparkplug device, and no marks at all | A node lists 256, and a group may have far more devices. Deaths stay marks, of the keys that this session wrote. |
| For `--map`, one that outlasts a restart if the broker resumed its session | A broker that crashes while the bridge is away can lose a message and show no sign. That is a wrong `good`, so it lost. |
| For `--map`, a new one for each connection | Chosen. **It costs something:** after a restart, a steady value is stale until the plant says it again. The probe on `tidewatch-probe/` is the plant's cue. |
| A new one whenever the node restarts | It would throw away the changes that an OPC UA server had queued. Only a change of the node's `memory` ends them. |
| Sending lost values again from memory | Tried before da2b0bd and undone in f01d920b, since it overwrote others' writes. |

## What we got wrong

- We took a mark to need no room, as it once did. On a full share it is now refused, and `sparkplug_text_that_waits_for_room`
  showed the old text as good. A source whose overtaken values can't be marked is no longer reported.
- The first values of a session raced the node's list of sessions, and were stale for a moment. A session now waits to be listed.
- Mosquitto drops the newest messages of a full queue, the bridge's probe among them. So a backlog's values looked current.
  A skip in the broker's numbers now begins a new session. A broker that does not count its messages hides that.

## What is left

- One `insert` makes a whole `--map` set current, though an element may have been lost. Only the plant can say them all.
- One durable outbox for both bridges was not built. With the marks' stores gone, two are left: inserts that wait for a full
  set, on disk, and readings that wait for room, in memory. They differ in what a restart may forget.

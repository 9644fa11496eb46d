# What a plant is told, and what it may say

## The problem

The first bridge took JSON scalars over MQTT 5 and nothing else. Plants speak plain text, JSON objects, Sparkplug B and
OPC UA. And a controller needs two things that a stream of decisions does not give: to know that a turbine is free *now*,
and to say that it has isolated one. Both are dangerous when they are old.

## Choices

Only the chosen design was built in each case. The others were ruled out by argument, not by measurement.

**A connection for each turbine.** A retained "free" outlives its publisher, and MQTT gives a connection one will.

| Option | Why not |
|---|---|
| One will, on a status topic | Every subscriber must join two topics, and one that forgets reads "free" for ever. |
| Message expiry alone | It is not in 3.1.1, and a subscriber that is connected is told nothing. |
| A will for each turbine | Chosen, since a platform has few turbines. Expiry and `valid_until` cover a broker that crashes before it can send the will. |

With Mosquitto 2.0.11, the topic turned unknown 3 ms after the bridge was killed and 8.6 s after it was paused (one run each).

**Age is judged on reading.** One thread asks the node for its lockouts twice a second. Whoever uses the answer checks
when it was asked for. So no thread has to stay healthy in order to announce that another is not.

**The word of isolation is a state.** Through the readings' queue, a backlog of "isolated, not isolated" would make a
turbine safe to board for a round. So the word has a session with no queue, and only the latest is proposed. Over OPC UA
it is read afresh, not subscribed to, for the same reason.

**A death reads its values back from the node.** Marking readings stale needs their last values. A copy in the bridge
would be lost in the very restart after which it is needed most.

**OPC UA is a program of its own.** `async-opcua` is under the MPL, and a test then kept the node's libraries permissive. It
brings 92 more crates to the node's 257, and an RSA with a known timing leak. Stripped development builds are 40 MB for
the bridge and 29 MB for the node; release builds were not measured. Four of its crates are left unoptimised in development,
and a build of it and the node, with the node's other libraries already built, took 81 s on a busy machine of 32 cores.

**Sparkplug takes only `srad`'s types.** The host's rules are a few hundred lines here, with no I/O, so that they share
the bridge's two versions of MQTT and can be fuzzed.

## What they carry

Real processes, development builds, a fleet of four on loopback, on a machine with a load average of 20 to 50 from other
work. Each run lasts 20 s. A tenth of the readings were looked for in the node's history, and in each row all were found.
Lag runs from a reading's source time to its write. The runs at the two rates were made at the same time.

| | Readings a second | Lag p50 | p99 | Lockouts p50 | worst, of about 24 |
|---|---|---|---|---|---|
| No bridge, twice | | | | 726, 722 ms | 927, 1,049 ms |
| JSON, MQTT 5 | 5,000 | 2 ms | 109 ms | 695 ms | 1,003 ms |
| JSON, MQTT 3.1.1 | 5,000 | 1 ms | 7 ms | 760 ms | 1,055 ms |
| Sparkplug B, ten a message | 5,000 | 0 ms | 28 ms | 687 ms | 1,066 ms |
| OPC UA, from `asyncua` | 4,907 | 250 ms | 493 ms | 701 ms | 993 ms |
| JSON, MQTT 5 | 20,000 | 9 ms | 2,201 ms | 747 ms | 1,117 ms |
| JSON, MQTT 3.1.1 | 20,000 | 2 ms | 26 ms | 715 ms | 998 ms |
| Sparkplug B | 20,000 | 1 ms | 4 ms | 712 ms | 940 ms |

OPC UA was sent 5,000 a second. Its lag is the publishing interval, and its rate counts the wait for the last one. At
20,000 the run was cut off before it had been read back, and its worst lockout was 1,208 ms. So few lockouts show that the
median does not move, and say little about the tail.

An earlier run of 10 s had a worst lockout of 783 ms with no bridge and about 1,010 ms with each. Its lockouts came back to
back, so all but the first began at the same point of a round. With a random pause between them, the tail is as long with
no bridge.

## Wrong guesses

- **Bad quality, with the safe value kept.** The server first showed `Locked = true` while the state was unknown, for
  clients that ignore quality. But unless a subscriber sets a filter, the library compares only values. So one that had
  `true` and Good was never told that it had turned bad. A bad value now has none, and the variable is `Free`, so that
  nothing read as false permits anything. The test against `asyncua` found it.
- **Asking the broker to hold back large messages.** It then drops them without a word, and 3.1.1 has no such request. The
  bridge now takes any size, and counts what is too large.
- **A bridge for each example.** Following the recipe as written started a second bridge for one node. The two took the
  session from each other every second, and one dropped a message meant for the other. The recipe now starts one, and warns.
  Nothing prevents it.
- **Counting rubbish before going on.** A count waits for room on the node's disk, so rubbish on the isolation topic
  could have held up a retraction. That job now tries once. This was found by reading, and has no test.

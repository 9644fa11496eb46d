# Safe to board and NOT isolated, on real processes

**Run by** an independent tester of the clients, the connectors and the console, on the programs of 29d2cc09. Nothing here is from the simulator.

`tests/cases/shifts_of_work.py` starts seven nodes with a register, Mosquitto, both bridges, four MQTT plants and two OPC UA servers.
The plants send 44 readings a second. *Geostationary* links are the lab's emulator. The machine had 32 cores and was shared: its *load* is the one-minute average, as least, median and most.

## A healthy load

Six crews go from lockout to release, and two of them keep one lockout all through. Each node is read plainly, again and again.
The wait is from the first read anywhere that shows the word as final, to the last node's first "safe to board". So it includes the reads.

| Links | Minutes | Lockouts | Median wait | Longest | Reads with a crew aboard | Not safe | Load |
|---|---|---|---|---|---|---|---|
| Loopback | 50 | 144 | 3.0 s | 4.0 s | 24,110 | 0 | 23, 51, 124 |
| Geostationary | 43 | 113 | 6.2 s | 8.6 s | 8,647 | 0 | 21, 53, 126 |

Both are within the 15 s that was asked for. Neither is the whole hour. A node's reads of one turbine were on average up to 5 s apart on loopback, and up to 13 s otherwise. So a brief `unknown` could have passed, and each wait is only that exact.

## Drawn faults

In each round up to three nodes, bridges or the broker are killed, stopped, paused or cut off, for 1 to 40 s. Meanwhile a plant, an operator or a person says NOT isolated of each turbine, once.
One is *accepted* if the broker acknowledged it, the server showed it, or the command exited 0 or 4. Within a minute of healing its turbine must have a new retraction, and be safe at no node.

| Seed | Links | Minutes | Rounds | Faults | Accepted | Not accepted | Lost | Load |
|---|---|---|---|---|---|---|---|---|
| 835989 | Loopback | 14 | 21 | 41 | 126 | 0 | 0 | 23, 38, 75 |
| 350253 | Geostationary | 15 | 17 | 38 | 96 | 6 | 0 | 23, 49, 78 |
| 987492 | Geostationary | 15 | 17 | 34 | 91 | 11 | 0 | 49, 64, 121 |

Two more runs of 27 minutes, on loopback, used a variant that was not kept. Three turbines were proved dead, and a `false` was also retained, at QoS 0, under a longer topic or in another spelling.
With MQTT 5 none of 166 was lost, and with 3.1.1 none of 164. Their median loads were 57 and 54.

**Not covered.** No disk was lost, and the broker was never killed. People signed with key files. The check asks for any new retraction, so one that a killed bridge repeats could stand in for the speaker's.
It was not tried against a planted bug. What these runs can't draw did lose some: see ladder-2, 3, 4 and 6.

## The working day

`tidewatch demo --register`, which `scripts/demo --register` builds and starts, played its story from lockout to release in about a minute, with 13 nodes at a load of 34 to 44.

## Signs along a chain

Seven nodes were left linked only in a chain, with 25 lockouts at the platform at one end. In 13 rounds a node was restarted, the platform paused, or a person said NOT isolated somewhere.
A paused platform's turbine was unknown everywhere in about 30 s, and a NOT isolated had barred it everywhere in 19 to 56 s. It was safe again within 32 s, and stayed so. Those times include reading the nodes in turn. The script was not kept.

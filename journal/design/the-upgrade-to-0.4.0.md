# The upgrade to 0.4.0

Unless its row says otherwise, each run is `tests/outside/node_by_node.py` with `--kills all`: 13 real processes under load, from the package of 4959347a to rules 8, with a vessel out of reach throughout and a platform that misses the change.
The rig had only the MQTT bridge, so we added an OPC UA bridge with two turbines. One is started just as its platform is upgraded.

| Code | Seed | Links | Checks | Longest wait for a decision |
|---|---|---|---|---|
| b86f5de8 before its rebase, `dev` | 834511383 | Local | 50 passed, **1 failed** | 11.9 s |
| The same | 260810223 | Geostationary | 51 passed | 16.3 s |
| 57421440, `dev` | 571921397 | Geostationary | 51 passed | 16.6 s |
| c26d06df, `dev`, 28 nodes, `--kills some` | 34440249 | Geostationary | 51 passed | 16.7 s |
| c26d06df, `release`, by `scripts/try-upgrade` | 218077502 | Geostationary | **No verdict.** It settled, but we stopped it for want of time before the checks ran. | 23.3 s |

On c26d06df the pinned folders of disks 8, 9 and 10 open whole, and the eight cases that need the program of 0.3.0 hold.

**The failure was in the guide.** It said that every plant gives a fresh report by itself after the move to rules 8, and the new probe asked that of OPC UA. But that bridge counts a `true` after a retraction only if it has read a `false` since,
and the move looks like any retraction. The turbine stayed unsafe, which is the safe side. To exempt the move, the bridge would have to know that no real NOT isolated lay under it. We left the bridge alone.
The guide now has the operator report such a turbine once, and the probe asks that the turbine is unsafe before that and safe after. The next lockout then needs no operator.

**A late change reworded past records.** 57421440 gave rules 8 a truer text for a turbine's row, and a record's `changes` took that text whatever its rules. The pinned folder of 0.3.0 then gave another answer than it had, and two releases served different orders.
The runs above change no register, and missed it. Two cases of `released.py` caught it. Records keep the old text again (c26d06df), so a record of rules 8 can still say that a turbine "does NOT need its word", which has no effect there.

## Following the guide

We typed the guide's commands on five Debian roots with the real packages and `apt`, starting from a fleet of 0.3.0 with no register. There was no systemd, so we restarted the nodes by hand, and no bridge. Two more faults of the guide showed, one there and one by reading:

- A plain `tidewatch isolated T042` is refused as `superseded` after the move. It needs `--after`.
- The guide had the OPC UA setting `turbine` added before the night. The bridge of 0.3.0 refuses unknown settings, so its next restart would have failed.

[What 0.3.0 would misread](what-0.3.0-would-misread.md) has the two faults of the code.

## Outside the checkout

The upgraded packages above, of the `dev` profile, ran a lockout in roots that have no source. `cargo install --git` with a local URL built 103d4e99 in 30 minutes of processor, and that program's demo gave a lockout and a permit from an empty home.

# The time after a reboot

**The problem.** Four known issues of 0.3.0 had one cause: a node that had restarted trusted its wall clock to say how long it had been down, or guessed around not knowing.

| Issue | How it showed |
|---|---|
| A release was granted after its expiry | Every machine lost power for ten minutes, and came back with its clock at the time of the shutdown. |
| `overdue` came late in a cut | The clock went back by as long as the node was down. Only a clock that went back further was noticed. |
| A revocation ended the next key, in two ways | A node that was unsure of its date named no key, and so did a node that knew of no key. A revocation that named none ended any. |

Each had a test that was expected to fail. The first two were simulated, and the revocations ran on real processes.

**The rule.** Within one boot of the kernel, its boot clock measures the time between two starts. Across a reboot nothing does, so the time is unknown until the node has been live.
`node/alarm_clock.rs` owns that. It keeps the boot's id and age beside its times, and carries the mark of a reboot through later restarts of the process.

## Pending requests

| Option | Outcome |
|---|---|
| A node holds back its own pending requests that free anything after a reboot, until they expire | The first design, dropped on reading the log's format. Neighbours log each other's pending requests too, and an unsent event may already carry one, so both would get round the hold. It does nothing for a proving that lapsed in the outage. And every lone reboot would cost a request, though the running fleet knows the time. |
| Void what is pending at every cold start | It needs no boot id, but an upgrade or a crash of every process would end all provings. |
| **A voter that has rebooted signs that it does not know the time** | Chosen. The ledger has handled such votes since unset clocks were mended: it voids whatever frees a turbine, whoever holds it, and ends every proving. No rule and no message is new. A node that joins a running fleet is live before it votes, so a lone reboot costs nothing. |

The voter goes back to its wall clock once the ledger has voided those requests. It does not call itself live until a head of known time has followed. A first try waited only for a round of known times,
and on real processes a release that was asked for at once was voided by a head that was still to be decided.
Within one boot, a wall clock that is far behind the measured time has the same effect.

**Cost.** After a power cut of most of the fleet, provings and pending requests must be made again, even if every clock is right. Each start flushes the store once more.

**A gain on the side.** A request that is made in a cut is now dated with the time for which the process was down, so it no longer expires before it is made. After a reboot it still can.

## Revocations

A revocation ends the key that was in force at its date. So it needs a true date, and a node that has none now refuses to draft it. A revocation that waits in a cut protects nobody, so the controller loses little by using a live node.
The first design had a node name the last key that ended. That leaves out a person who never had a key. Rules 8 instead refuse any revocation that is dated before the present key's enrolment and does not name that key.

## `late`

A lost disk lost its notes of which decisions came late, and then answered as if they had come in time. Only the disk that signed a decision has surely watched it until its verdict.
So each disk lists its own starts, and answers null for a decision of any other start unless it has a note. A position from which the disk had watched was passed over: it is wrong for every later stretch in which the node was away.

## What stays a limit

Each has two histories that no node can tell apart.

- **A freeze of every machine.** In one history no time passes. In the other, every machine is frozen for an hour with both its clocks, and resumed. Memory, disks, boot ids and messages are the same.
  The first must go on granting, so the second does. To void what is pending after every pause in messages would void it in every stall, and a freeze leaves no pause.
- **Votes that were all cast before a stall.** In one history a member gathered them, called the release final in time, and went dark. In the other, nobody gathered them until the stall ended.
  The others hold the same votes in both. They can't reverse the first, so they grant the second. Its node marks it `LATE`.
- **`overdue` after an outage that every clock missed.** In one history the reboot took a minute. In the other it took a day, and each clock was restored to a minute after the shutdown.
  The fleet frees nothing in either. To call all work overdue for good after each power cut would teach people to ignore the alarm.

**Tests.** In `crates/sim/tests/stories/lateness.rs`: `a_lock_off_expires_in_an_outage_that_every_clock_has_missed`, `a_reboot_in_a_cut_leaves_the_time_of_alarms_unknown_until_the_cut_ends` and
`a_revocation_is_drafted_in_a_cut_only_by_a_node_that_is_sure_of_the_time`. On real processes, with a boot id that is changed by a mount: `clocks.pending_release_is_refused_when_the_whole_fleet_reboots`. No test reboots a real machine.

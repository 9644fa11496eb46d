# Alarms come from the order

## The problem

Testers of 0.4.0 found ten ways in which a NOT isolated with people aboard paged nobody. Alarms were sampled from the present ledger, and an acknowledgement was matched to them by dates.
The code was in the HTTP layer, where no drawn story could reach it.

**The rule:** an alarm pages until someone has signed for everything in it. The crate `alarms` now owns that rule.

## Where a short alarm is remembered

| Option | Result |
|---|---|
| Look at each ordered entry, and not once a second. | A node that jumps to a checkpoint sees no entries. |
| Keep one position in each lockout. | A release takes the lockout away, and with it the alarm. |
| Have each node walk its archive from the last position that it saw. | A lost disk would have to walk the whole order. We use this under rules 8 only. |
| **Keep incidents in the ledger until a `close`.** | Chosen. A checkpoint, a lost disk and a refounding all bring them. |

We planned for a `close` to remove its incident. A node with a new disk would then have seen a standing alarm with no incident, and could not have said who signed. So an incident leaves only once it has also ended.
The latest 64 such stay. Without them, a `close` that outran its declaration stopped the pages with no signer to name, and the notifier never posted `acknowledged`.

Under rules 8 the node keeps the ledger that it jumped from, and its archive replays the skipped entries on that ledger. The node is not `current` until then. A second, lighter model of who is aboard would have been cheaper to run, and would have drifted from the rules.

## What an acknowledgement names

| Option | Result |
|---|---|
| The signer's position. | A captured node could have someone sign for a position that is still to come. |
| The position and the order's hash there. | Only the archive knows old hashes, and it may have a gap. |
| A list of the reports and people. | A stop of the fleet has thousands of people, and a declaration has a few kB. |
| **A digest of what was shown, the latest head, and the incident's mark.** | Chosen. The mark and the head are hashes that nobody knows sooner. |

The digest is enough for an incident, which only grows. A stop of work shrinks as people leave, and nodes look at different moments, so a later head also covers it.
A silence, an overdue crew or a stray lock can come back with the same digest. The reader must have seen such an alarm stand since before the head, by its own uptime.
It allows 8 s for nodes that see a silence begin at different moments. That is safe, since a silence has lasted 10 s when it becomes an alarm.

## The oracle

`crates/protocol/alarms/tests/paging` plays real ledgers and annunciators among four modelled nodes, with cuts, restarts on an older ledger, lost disks, wrong clocks, settings of the time and a refounding.
It works out who was exposed from the verdicts alone. All of these figures are simulated.

| Logic | Stories | Silent about someone | Paged on after a signature |
|---|---|---|---|
| The annunciator of 0.4.0, with its look rewritten for this rig | 1,000 | 946 | 9 |
| This design, under rules 9 | 20,000 | 0 | 0 |
| This design, under rules 8, but for what a lost disk had ended | 20,000 | 0 | 0 |

The oracle found two faults in the first version, both needless pages. A restart that took the ledger back by one head showed people for whom someone had already signed. A restart that took it back across a setting of the time gave the incident an older mark. Such states are now passed over.
That cure went too far, which fresh seeds showed: it also passed over people whom a pending report concerned. The 20,000 stories above, of seeds 400,000 to 419,999, were played after that was mended.

It also showed a case that we left. If an incident is closed in a refounded fleet before a survivor has once looked at the new ledger, that survivor can't tell a `close` from a decision that was left out. It pages until someone signs there.
A real node looks as it starts, before it has a link, and the stories now do so too.

## On real processes

`alarm_record.py` has five nodes on emulated geostationary links, each with a notifier and a webhook. Eight reports are each answered at once, while a node is cut off, paused, killed or wiped.
All 40 pages came. The latest came 0.9 s after its node had the report's position.

With 600 crews out, a node used 0.4 s of processor in 20 s under one stop of their group, and 0.5 s under 200 stops.
In the finder's story, with 1,500 crews and 200 stops, two reports were final in 1.0 and 0.8 s on a busy machine. The first had taken 20 s.

## What it does not do

- Under rules 8 a mark is worked out from the lockout, so a captured node could have someone sign for the next lock of a person whom it guesses. Rules 9 close that.
- Under rules 8, a node that is killed within a second of replaying an incident that has ended can lose that incident.
- The ledger's list of refusals still lapses after twelve hours, since rules 8 hash it. Only the page outlasts that.
- `not_isolated_in_a_cut_pages_at_its_node_and_can_be_acknowledged_there` failed once, on an early build and a machine at five times its cores. We did not find why, and it held in every one of 20 later runs. Its message now tells the events in the cut from the later ones.
- `alarms.json` stays. It keeps `raised_at` steady across restarts, and has what only this node knows.

# One verdict on the disk

Votes went by the log's inode, words also by whether the archive was blank, and proposals by neither of the cases between. A first log named no file, so each copy of
it said that nothing had ever happened. Four bugs came of that: operator-1, 2, 3 and 7 in [the bugs of 0.2.0](../bugs/in-0.2.0).

`node/src/provenance.rs` now gives one verdict at each start: `Same`, `Successor`, `UnusedCopy` or `Unknown`. Observed state still has its own, by `starts.json`.

The danger of any cure is a false alarm. An `Unknown` disk never calls the roll, so a third of the weight on such disks halts the fleet for good.

## A volume that comes back

| Option | Why not |
|---|---|
| Log every start, and hold the log against `starts.json` | Every start of every node writes two files that must agree, so every power cut is a chance of a false alarm. It also can't tell a stand-in that voted from one that did not, so one failed mount halts a fleet of three. |
| Mix a number from the folder into the file's identity | It needs no record, but a missing note is then held against a sound disk. |
| **Name each disk that takes another's place, and note which last ran and which last voted** | Chosen. A member's first disk has the default name, so its note never changes. The note is written after the log and before the flush is reported. |

## A copy from before the first start

| Option | Why not |
|---|---|
| `backup` marks its copy | `cp` does not. |
| Every copy is `Unknown`, and a command claims one | Folders from `fleet init` that are copied to their machines would never start, and that is a released interface. |
| **A copy of an unused disk may help a fleet to begin, and is `Unknown` once it sees a head before it is cleared** | Chosen. It needs no new command. |

We thought of sparing such a copy's words while the order is still empty. A NOT isolated can be saved in a cut before the fleet's first decision, so we did not.

What is left: a whole folder that was copied before its first start is trusted if every member that answers it has seen no head. In a fleet of one that is always so.
No file and no member can tell it from a true first start.

## What went wrong on the way

The replay runs the code that reviews the verdict, with no clearance yet. That turned every verdict into `Unknown` and then into `Same`. The unit tests of the verdict passed, and
the cases on real processes showed it.

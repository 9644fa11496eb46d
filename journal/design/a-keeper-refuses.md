# A keeper refuses, and never deletes for room

**The problem.** An author gives up its history on a short disk because keepers have flushed copies. A keeper whose disk was full
then deleted those copies so that its node could start, and a keeper that was short for ten minutes traded old copies for new ones.
[Recalling](what-goes-for-room-comes-back.md) what had gone covered disks that filled in turn. It could not cover disks that were all
full at once, and a test on real file systems showed the last copy going.

**The rule.** A shortage of space never deletes a copy. It makes the keeper refuse more. Copies go only by a limit that no shortage lowers.

| The limit on copies | |
|---|---|
| `own_mb` alone | A disk smaller than that fills with copies and refuses for ever. Authors can then share nothing, and their telemetry stops for good. |
| Half of the room that history has now, as in 0.3.0 | Another program's file lowers it, so it deletes copies for want of space by another name. |
| A share of the disk's size | It stops telemetry for good on a small disk that the operating system shares, since the copies never reach their share. |
| The same, with that share reserved from the node's own history | It halves how long a small disk can log in a cut, even at a node that is never sent a copy. |
| **Half of the most room that history has ever had on this disk** | Chosen. A disk that was always small or shared rotates its copies, and one that fills later loses none. An empty file's name keeps the figure across starts. |

Only the last was built. A short disk whose copies have reached the limit still rotates them, since that takes no more room.

**What was deleted.** The deletion of copies at a start, the ten minutes of grace, the trading, the look at the disk every five seconds, and the notes
by which a keeper recalled copies. We meant to delete the whole protocol of recalls, and kept it for authors. Most queries are answered by the author,
so without a recall a moment's shortage there would leave a gap for good at every node but the keepers.

**What it costs.** A node whose disk another program has filled, and which holds nothing but copies, does not vote until someone frees space.
If every keeper's disk loses most of its room for good before its copies have reached their limit, nobody can share, and writes get `disk_low` until space is freed or `own_mb` is lowered.

**Tests.** `faults/room.rs`, on real file systems of 120 MB, and the case `restores.telemetry_goes_on_in_a_fleet_of_small_disks`, in which four real nodes each write more than a disk of 80 MB holds.

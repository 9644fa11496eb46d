# The lives of a folder

[One verdict on the disk](one-verdict-on-the-disk.md) was checked only by the stories that had found its bugs. `crates/tidewatch/tests/lives` draws others.

A life is `new node`, `join`, and then in drawn order some work, the move to rules 7, a new key, a new machine and a refounding. One in four also has 4,200 keyed decisions.
After each step a copy is kept, and the folder loses power, or is moved, copied, emptied or put back. That happens in a calm, a cut, or a stall in which only a dark member has its last vote.

| Option | Why not, or why |
|---|---|
| Real processes | Each stall takes a minute of waiting, and a busy machine changes the story. |
| The simulator | Its disk is told whether it is a copy, which is the very thing to check. |
| **Real folders and commands, with the nodes stepped in simulated time** | Chosen. A life takes some seconds. |

It leaves out telemetry, watches, and the opening of a folder of 0.2.0. It found [lives-2](../bugs/in-0.2.0/lives-2-an-old-machines-volume.md) in its first four seeds.

## What stays a limit

**A snapshot in a stall** (leads-27, K51). In one history a node stops at some moment, and the fleet stalls with p3 dark. In the other it ran on, signed a beat that only p3 holds, and was put back to that moment.
Its files are the same in both, down to their inodes, and so is all that it can hear. In the first it must sign, or a power cut and one dark member halt the fleet. So it signs in the second.
Only a counter outside the disk could tell them apart. It does wait for stragglers, and abstains once any member shows it an event that it lacks.

**An unused copy in a cut** looks like a first start, so it takes a repeat for new. The order refuses that.

**What only a dark survivor knew** (K7) has [its two histories](../bugs/refounding-1-the-order-is-kept.md). `adopt` lists each such decision, and the old key or row is put in doubt.

## A lost disk among three

The others can make no round, so no marker clears it (week-26). To skip the rounds that it may have signed is no way out, since each round needs it.

We built a cure, and undid it (it is in f8a49949). The old disk resumed once *all* the others had answered it from sound disks, and signed only above what they held. The order stays safe, since any one of them is in every quorum.
But it signs afresh an event that reached nobody, which the simulator showed in three seeds of twelve. We thought that harmless. A tester then mounted the true volume again: it sent that event, and an honest member was expelled (mooring-1).
That volume could have been made to drop its events. A whole original folder that returns could not, since it knows of no stand-in.

So there are two histories that no running node can tell apart: the true disk is gone for good, or it holds an unheard vote and will return. It stays open, and [a review](which-limits-are-limits.md) found a cure that is left to try. `doctor` names the cause at that member, and at the others says that no round ends.

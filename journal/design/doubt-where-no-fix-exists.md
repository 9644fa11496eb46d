# Doubt where no fix exists

Six known issues of observed state had been argued to be limits. We looked afresh for a fix of each, on paper, and found none that keeps the other promises.
Each has two histories that a node can't tell apart and that need different answers. In 0.3.0 five of them lost something in silence. Now each shows a doubt, which its test demands.

## A removed member

*Saved before the removal.* p1 saves an add, is starved for the whole vote, and offers the add afterwards. *Signed after it.* A thief of p1's key signs the same add, with the same date.

*Brought by a vessel.* p1 replaces a 1 by a 2, and only a dark vessel has that until long after the removal. *Brought by an accomplice.* p1 left a 1, and a thief signs the 2.

| Fix that we tried | Why it fails |
|---|---|
| Give the removed member one last say | The thief has the same say, and needs no accomplice for it. |
| Let the removal wait for the member's last snapshot | Most removals are of members that are dead or captured. |
| Confirm a write only once a neighbour has it | A node must take writes with no link. |
| Keep the replaced snapshot beside the late one, as a successor does | Nodes hold different earlier snapshots, so equal digests would hide different readings. To agree on one, the ledger would have to date each vouch, and a prompt thief would still pass. |

**What is shown.** All of a removed member's own keys are `in_doubt`, and a read under its name lists it as `incomplete`, since a key may be missing altogether. That depends only on the roster, so all nodes agree.
Its part in `fleet/` keys is not doubted: any member may falsify those anyway, and a shared counter would be in doubt for good. Reads of all keys do not list it, or every page would carry a warning for ever.

## A key that a refounding leaves out

*True.* p2 takes a new key and saves a reading that only p3 gets. p2 is lost, and the fleet is refounded while p3 is dark. *Made up.* p3 invents a key for p2, and signs the reading with it.

The succession that names the key proves nothing, since the lost members' keys can sign any. We also weighed having p3 sign the values as hearsay under p2's name.
That would let any survivor write a lost member's keys, and the adds would count twice if p2's disk came back and signed them again.

**What is shown.** The survivor writes the member's last values to a file before it drops them. It lists the member as `incomplete` until the same batches come back under a key that the fleet has.

## An alarm without its batch

*Slow.* The relay has the rest of the batch, and will send it. *Withheld.* It never will, and it and the author are about to be lost.

To wait for the batch lets a relay hide any alarm. To pass the excerpt on as an update would save the alarm, but nodes that take everything live would then show part of a batch,
and two nodes with one digest would show different values. That is a change of what a batch and a digest mean, and not a fix.

One part could be mended: a node now asks for the whole batch, whatever its readers' allowance, as soon as the author is out of reach.

**What is shown.** What only the excerpt holds is `in_doubt`, once the batch has been asked for and has not come in 3 s. We first meant to doubt every value that is ahead of its batch.
A healthy vessel whose readers are past their allowance would then always doubt a busy `fleet/` counter. So an alarm that is read past the allowance is in no doubt while its author is in reach.

## More branches than room

*Lost disks.* A member loses 330 disks, each with one add, and they meet while it is away. *A liar* signs 330 branches, and will sign more for ever.

A node that spilt branches to disk would let the liar fill that. A node that refused new branches would keep those that came first, so the liar could keep honest digests apart for good.

**What is shown.** A node remembers where each dropped branch ended, across restarts, and lists the author as `incomplete` until it holds those batches again. It remembers 256 ends, and past that the author stays `incomplete`.
A node that never held the branch says nothing of it, as of any write on a lost disk, and history has its gap.

## Two lost disks and a new key

A member takes a new key, loses that disk, and is then sent a branch of its former key. *The lost disk had not caught up,* so the branch holds saved writes that the new key should take in.
*The lost disk had signed for the former key,* so the branch came late and may be a thief's.

The file beside the key could record that signature, but it would be written after the log and can be put back with it. Its silence would prove nothing, and a wrong guess would let a thief replace a value with no doubt.

**What is shown.** Both values, as before. The test now also demands that the doubt ends once the node has caught up.

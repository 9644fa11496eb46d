# Passing on an orphaned alarm

## The problem

A node with interests gets an author's urgent keys ahead of their batch. If the author and its relays were then lost, that node alone had the alarm, and never passed it on.
[We had called that a limit](doubt-where-no-fix-exists.md#an-alarm-without-its-batch), because to pass it on as an update would change what a digest means. An audit pointed out that it need not be in the digest.

## Options

| Option | Verdict |
|---|---|
| Wait for the batch before showing the alarm | No. A relay could hide any alarm. |
| Pass it on as an urgent delta | No. A delta must be in line with the receiver's one branch, which it is not after the author has lost its disk. |
| Push the whole urgent snapshot to each neighbour | No. In every cut a vessel has hundreds that are ahead of their batches, and its neighbours hold nearly all of those batches. |
| Have the author sign it again | No. The author may be gone, and its batch would then be applied in part. |
| **Offer the place, and send the snapshot to whoever lacks it** | Chosen. An offer is about 12 bytes for each orphan, every 15 s (reckoned). A fleet with no orphans sends nothing. |

## What was not obvious

- Most urgent snapshots reach a vessel under one aggregate signature for several authors, and have no signature of their own. So the node keeps the aggregate with the other signers' digests, and passes that on.
  It logs the aggregate only when the snapshot becomes an orphan, since to log it with every alarm that is read would cost kilobytes each time. A restart before then loses the proof, and not the value.
- An author can't drop an orphan's entries. Its later writes hide them, but it forgets its deletions after 30 days. So an orphan goes once its author has written for 14 days more.
- A thief could plant an orphan before its key is replaced. So orphans go with a replaced key, and with an expulsion. That loses the alarm of a lost platform that is given a new key.

## The other losses

The same audit named fixes for a removal that does not wait for its member (K12), for a key that a refounding leaves out (K15), and for updates that wait in a fade (K16). None was built, and each is now a known issue and no longer a limit.
For K12, waiting before the motion is proposed does not help, since the member goes on confirming writes until it sees the motion pending. The voters would have to hold a pending motion back, which changes the order's liveness.

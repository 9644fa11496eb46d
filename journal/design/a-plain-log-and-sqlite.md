# A plain log for decisions, and SQLite for the archive

## The problem

An event is flushed before it is sent, so a flush sits in every round. All nodes reach that point
together, and in the lab 480 of them share one disk. The log must also tell apart three things that
an embedded engine hides: a torn tail, which is harmless; damage to what was flushed; and an old copy.
After the last two, a node that trusted its disk could sign twice.

## How to flush

480 threads, each with its own file, wrote and called `fdatasync` at the same instant, eight times.
ext4 with no journal on a virtual disk, one run of each, in ms:

| | 4 KB p50 | p99 | 64 KB p50 | p99 |
|---|---|---|---|---|
| Append | 16 | 34 | 30 | 47 |
| Into space from `fallocate` | 14 | 24 | 25 | 32 |
| Over blocks already written | 22 | 29 | 30 | 38 |
| The same with `O_DIRECT` | 18 | 25 | 21 | 31 |

We expected overwriting to win by a wide margin, since it changes no metadata. It did not. The best
saves 16 ms at p99, in a round of over a second. So the log just appends, and the file's length is
where it ends. On a file system with a journal the gap may be wider; we have not measured one.

## Torn or damaged

A flush's blocks may land in any order, so a sound frame after a bad one proves nothing. Each frame
therefore says how much of the file was durable when it was written. A flaw below that is damage.

The first version wrote "all of it" as the largest number there is, for the frames of a replaced
log. Every torn tail then looked like damage, and the test that tears a tail at each byte caught it.

## An old copy

The inode and birth time catch a file that was replaced. They miss `cp -a old/. data`, which writes
over the file in place. We weighed three ways to catch that, and built only the last:

- Compare `ctime` with the time of the last write. But `chown`, `chmod` and a hard link move it too.
  One careless command run across a stopped fleet would leave every disk suspect, and a fleet of
  suspect disks can't start from cold.
- Rename an empty file after each flush, with the length in its name. A copy leaves the newer name
  behind. But anyone copying the folder of a running node would see files vanish under them.
- Put the length in the *name* of an extended attribute. `cp -a` overwrites attributes and removes
  none. The same mark exposes a log that was cut short, and damage within the very last flush.

A file system without extended attributes goes without that check. A rollback of the whole device
shows nothing in any file, and only peers can expose it.

## The archive

The archive needs sorted keys, little memory, no threads that wake when idle, and above all errors
instead of panics when its file is damaged, since a panic aborts the node. We chose SQLite for its
record on the last of these, and did not measure other engines beyond our first sketch's figures.
It has no checksums, so each value carries one. Puts wait in memory until the log is replaced or a
megabyte has gathered, so there is no commit for each entry.

### What no peer holds

We called the archive safe to damage because peers hold it all, and idempotency keys are the exception. A key is in the log only until
that is replaced. A test that then destroys the archive, and repeats a lockout that had been released, got a second lockout. We weighed
three cures, and built only the last:

- Put the key in the proposal, so that peers do hold it. But a node that is missing some history could then never say that a key is new,
  and it must take writes in every state. It would also add to every entry of the order, for ever.
- Carry keys over into each new log. There is no end to them, so only the latest could be.
- Put them on a second, small database as well, and read from either. Each start copies to one what only the other still has.

A key is still lost with the whole disk, or if both its copies are damaged between two starts.

## Replacing the log

Every node's log grows alike, so at first all 480 would replace theirs at the same checkpoint, each
holding up its next event. In the same test as above, 480 writes of 1.2 MB took 357 ms at p99, and 60
took 44 ms. Members now take turns, by their place in the roster.

## A full disk

After a failed write the node's memory is ahead of its disk, and after a failed `fsync` a second one
may falsely succeed. So the first failure is final for that process: it answers reads, and refuses
writes. At first an operator then had to restart it, on a platform where there may be none. Now it
tries a write every five seconds, and when there is room it starts afresh, by the path that every crash
takes. Other failures still wait for a person, since a failing disk should not be trusted again unseen.

## Real power loss

At 8acb267, 16 real nodes ran on four machines under load for 190 s, with their clients on a fifth. The
machines lost power eight times, dropping all unsynced writes: one alone, two together, all four within
seconds, and one again. Clients had 10,423 proposals and 208,843 counter adds acknowledged. Afterwards
every node held every one of them, no entry that a client had seen had changed, and nobody had signed
twice. It is one run, on links with no delay, and its checker is not part of this repository.

We repeated it at 2fba273, with 20 nodes on four machines 200 ms apart, and `tidewatch-lab load --no-hosts` as the clients
and the checker. In 420 s the power failed for one machine, for two, and four times for all four, once while they were still
starting. Of 3,965 proposals and 203,008 batches that were acknowledged, none was lost, and nobody was accused. The checker
made one complaint: a node's position fell from 1,279 to 1,276. That was across a power cut, while it said `catching_up`, which
the checker allows when it knows of the cut. As a control we turned `fsync` into nothing and cut the power once. The checker
then found 307 saved proposals and 61,311 values wrong or gone, so the test can fail.

And again at 6d2f0a7, in the same way but without the control. In 360 s the power failed for one machine, and then four times for
all four, once a second after they had started. Of 3,350 proposals and 169,467 batches that were acknowledged, none was lost, and the
checker made no complaint.

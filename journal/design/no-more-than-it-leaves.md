# No more than it leaves

## The problem

A review of dde0e02 stopped lockouts three ways with no liar in the fleet, and gave away a root-owned file in a
fourth. Each limit that we had was a limit on the *node*: 4,096 connections, 200,000 keys, 4 GB of history. None
said whose the last of it was, so whoever came first had it all. Our tests had one client, and it was polite.

All figures are from four real processes on loopback, in a debug build on a busy machine, with lockouts going on.
They are one run each, of the tests in `tests/api/greed.rs`, `tests/api/root.rs` and `tests/faults/room.rs`.

| | At dde0e02 | Now |
|---|---|---|
| 4,500 connections with no token | A crew's connection is reset | Lockouts take 0.53 to 0.79 s |
| 4,500 waits or streams on one token | The same | 0.37 to 0.78 s |
| 600 unread pages, 200 unread streams, 400 unfinished bodies | The node grows by 2,880 MB | By 77 MB |
| One token writes new keys without end | It takes all 200,000, and no alarm can be saved | It stops at 100,000, across restarts too |
| 240 MB of updates, on a disk of 120 MB | It fills, and the node never takes another write | It never fills |
| Root runs `token revoke`, and `tokens.json` is a link | The target goes to the node's user | It is not touched |

## Shares

| Option | Why not |
|---|---|
| An equal part for each token | With 256 tokens, the one bridge that does all the writing would get a 256th. |
| Quotas in the config | The defaults would be the same choice, and nobody would set them before the incident. |
| Hang up on the largest holder | Right for strangers, who can't be told apart. For a token it leaves a write's outcome unknown, and keys can't be taken back at all. |
| **A token may hold no more than is left free** | Chosen. |

None of the others was built. The rule needs no setting and wastes at most half. Its weakness is that each greedy
token halves what is left, so a dozen stolen at once leave next to nothing. A node's administrator issues them all,
and can revoke them.

A stranger can't be given a share, since a crew's connection is one too until its first request has been read. So
strangers have a room of their own, where nobody is refused and the address that holds most loses its oldest.

Counting was not enough. A page was 2,000 values of up to 256 KiB each, so pages now end by size. The kernel held
megabytes more for each socket, unseen in the node's memory. And a thousand cheap reads are a queue in front of a
lockout, so each token's reads take turns.

Keys have no owners, and giving them some would put a token's name beside each of 200,000. So a token is charged for what
its writes add and credited with what they free, and the charges are scaled down when they come to more than is there. They are
saved only when one has moved by a hundredth of the room. A lost disk forgets them, which gives each token half of what is left.
An honest token that holds over a third of the room can be stopped from growing by a greedy one: split its work among several.
(That has since been [mended](../bugs/a20-a-greedy-token-stopped-an-honest-one.md).)

## The disk

Expiry went by a size that had nothing to do with the disk, once a minute, and thinned a segment by writing a new
one. Now the free space is measured each second and history gives way to it. On a disk that is already full, whole
segments are deleted with no write, as far as another node is known to hold what they led to. That knowledge used to
live in memory, where a node that can't start does not have it. It is now in the name of an empty file.

A ballast file, to be deleted in an emergency, was the other option. It costs its size on every node all the time,
and whatever filled the disk takes the room that it frees. That is true of deleted history too: against a program that
never stops writing, the node gains only time.

## Root

`O_NOFOLLOW` on `tokens.json` would have mended the reported case. Looking for relatives found that `backup` copied
the target of any link, that `join` and `new key` wrote through a link left under a draft's name, and that all of them
left root-owned files which the node could not use. SQLite opens files by names of its own. So root now becomes the
folder's owner before any command runs, in one place, and the code that gave files away is gone.

## Wrong guesses

**That the loop which accepts connections should yield after each.** It let evicted connections close in good
time. But under a flood of pipelined requests each pass of the scheduler was slow, the kernel's queue drained one
connection a pass, and one lockout took 24.9 s. It now yields after a batch, and `/openapi.json`, which anyone may
ask for, is made once.

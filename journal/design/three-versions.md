# Three versions

## The problem

One constant versioned the wire, the disk and the ledger. Nodes that differed in it refused each other, so the first
upgrade would have stopped decisions from when a third of the weight had moved until two thirds had. The three have
different owners: a link has two, a disk one, and the rules the whole fleet. So each is settled by its own.
[upgrades.md](../../docs/how-to/upgrades.md) says how. Only the chosen options below were built.

## The rules

| Option | Why not |
|---|---|
| They change by themselves once enough members announce them | The last upgrades would close the way back, just when there is most to learn about the release. |
| A position, named in advance | Nobody knows then who will be ready, and an absent node has no certified word of it. |
| A field in each event | Events must be alike for their signatures to add up. |
| **The stewards' motion, refused unless four fifths have announced; the version is in the roster** | Chosen. |

Putting the version in the roster did most of the work. A change of roster already ends an epoch at a head, is already
certified, and is already the first thing that a returning node is told. So there is no new place in the order to agree on, and
an old vessel learns that it is outdated from a certificate that it can check.

Four fifths is a judgement. A bare quorum leaves nobody to spare, and one node in eight is a vessel that may be dark.

An outdated node could simply exit. But its service would start it again every five seconds, with no API to say why, and
its plant's readings would be lost. It stands aside instead, and goes on saving.

## The disk

| Option | Why not |
|---|---|
| Convert at the first start | It would rewrite gigabytes of history while the node's vote is missed, on a disk that may have no room. |
| Write the old format until the rules change | The way back is free, but the new format is then first used by every node at once, with no way back. |
| **Each file and value names its format, and is translated as it is read; `roll-back` converts** | Chosen. |

The cost falls on going back, which is rare. An old log is replaced by its first write, which is how a torn one was mended
already, so no new step can crash halfway.

## Trying it with one release

A second build with a feature flag would have doubled the time to compile, and could have shipped by mistake. So a
release is a value, and the lab makes up a later one whose formats invert every byte. Labels alone would have passed
whatever the handshake chose. Its rules are only a label, though: no rule has yet changed, so no code yet
asks which are in force, and that part is untried.

Real processes on geo, in a debug build, with 200 decisions a minute and 500 updates a second, on a machine busy with
other work. One run of each, and every promise that they test held. The figures are the p99 to final at the last node, in seconds.

| Phase | 30 nodes at 3d24031, one every 5 s | 40 nodes at 39ae798, one every 2.5 s |
|---|---|---|
| Steady | 4.1 | 3.9 |
| Upgrading | 4.0 | 4.6 |
| Rolling back | 4.8 | 4.9 |
| Upgrading again | 3.9 | 4.9 |
| The new rules come in | 4.9 | 5.0 |
| The longest rejoin | 6.6 | 8.6 |

At full load, 120 real processes of a release build (bb6666a) kept every promise too. The p99 at the proposer was 3.6 s in the calm, 4.7 s while
upgrading, 5.0 s while rolling back, 4.7 s while upgrading again, and 5.5 s as the new rules came in.

## What it turned up

A column for each value's format moved the archive's pages about, and the test that cuts the file at every half page
failed. SQLite had read the missing half of a page as zeros, taken 256 writes without complaint, and then found none of them.
The weakness was old, and the test had missed it by the luck of the layout. A file that ends inside a page is now treated as damaged.

## Wire 9 and the stepping stone are gone

From 0.4.0 a fleet of 0.1.0 or 0.2.0 passes through 0.3.0. That removed wire 9, the stepping stone's build, the `successions` command that it ran, and its story in `tests/outside`.
Seventeen cases went too, none of which CI played: twelve needed the stepping stone, and five needed a link between 0.2.0 and this release. The pinned folders of disks 8 and 9 stay, with every case that opens them.

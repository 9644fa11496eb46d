# A stream belongs to a key

Three faults that a review of `dde0e02` found in what a stream's signature was taken to mean. We reproduced none on the old
code, since the tests need the new types. Instead each fix has a planted bug that takes it out, and a test that then fails.

## A retired key erased its successor's writes

A snapshot supersedes another if its version vector covers it, and a vector could name any stream. So a retired key signed an
empty snapshot that claimed all the new key's streams, a liar vouched for it, and it replaced everything. Padded to 4,096
streams, it also left the member no room to start another. We had bounded *how often* a retired key gets in
([one say](one-say-for-a-retired-key.md)), and never asked how far one snapshot reaches.

| Option | |
|---|---|
| Rank snapshots by key, and let the new key absorb the old one's | It then inherits a padded vector, a full dictionary and values dated at the end of time. Each needs its own guard. |
| Number a member's keys, and put the number in the stream's id | A node on an empty disk takes writes before its roster has its key, so it doesn't know its number. |
| **Begin the id with 16 bits of the key, and never join across keys** | Chosen. Each key is in effect an author of its own, and readers already merge authors. |

It costs nothing on the link, and one more branch for each rotation, for good. One rotation in 65,536 gives two keys the same
bits, and those two are then as exposed as before. Our first version failed its own test: two bounds on
requests still assumed eight branches an author, so a ninth made every request about that member unanswerable.

## A fork that signed no place twice gave no proof

Only the last place of a run is signed, so a liar could sign place 5 for one side and place 8 for the other. But the signature at
8 covers a hash chain, and whoever holds that run can work out what the chain was at 5. The proof is both signatures and the
hashes of the batches between, at 32 bytes each and up to 1,024 of them. For it to be sound an honest chain must have exactly
one link for each place, so a join no longer adds a link of its own.

A Merkle tree, as in Certificate Transparency, would prove a fork at any distance in a few hashes. But every patch and manifest
would carry its peaks, some 300 bytes, and it would not close the gap that matters: a side that spreads only as patches or pages
leaves nobody with its batches. Such a fork can't be told from an honest stream, and it converges like any other.

## A wrong clock deleted and hid history

Segments were named by the wall clock, expired by it, and searched on the assumption that an author's times only rise. A clock ten
years ahead deleted everything, and one that came back ended a search early with no gap.

- **Age is now uptime.** A segment's name is that of the one before, plus how long the node ran meanwhile. A node that restarts
  often keeps history longer than its limit in days, which is the safe side.
- **A snapshot says how far its author's clock has gone back, in all.** That bounds every time between two snapshots, so a search
  can skip a segment or size a gap exactly, for one byte in a patch. An index of times for each segment would have served
  the search, but not the gaps, whose updates the node has never seen.

Before the oldest segment there is no earlier snapshot to bound by. We cap that gap by our own clock at the time, or a clock that
was once years ahead would put a gap over all those years. So there, an update hides without a gap only if its author's clock
went back and ours was behind the update too.

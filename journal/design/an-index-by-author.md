# History has an index by author, and is skimmed for the key

**The problem.** A trend of one key among 18 million updates took 8 to 10 s in a small fleet. Each query [read whole segments](history-is-the-log-set-aside.md) and folded every run of the key's author.
It also waited up to a second for a flush, read its segment again after each gap, and asked for gaps one at a time. `benches/reads` shows two costs. Among 420 authors it is reading the others' records (1.4 s for an hour).
Among few, or for a `fleet/` key, it is the folding (52 s).

| Option | Verdict |
|---|---|
| A row in SQLite for each update | 430 million rows a day, where a node may write 2 GB. Not built. |
| Roll-ups for each key | A key is written once in 30 s on average, so a roll-up by the minute is no smaller than the log. Buckets could not begin anywhere, and history and export would gain nothing. Not built. |
| Rewrite each closed segment by author | The best for cold flash, with one read for each segment. But all history is written twice. Not built. |
| **A file beside each closed segment that says where each author's frames lie** | Chosen: 7.6 MB for 362 MB, never flushed. Old segments get one in the background, and a bad one costs only time. |

The folding is cut in two ways. Runs that meet are folded as one, so a page is hashed once for them all. And an author's last chain of runs in a segment is *skimmed*: other keys' steps are dropped before the fold.
That gives up the check of their hash. It would matter only if damage took the record of a fork between two runs that meet, and then only to the forker's own keys.

Gaps that meet become one question, a trend takes all of a segment's gaps in one reading and asks four at once, and a read hurries the flush.

**Results**, on a loaded machine, are in [the older figures](figures-before-0.4.0.md#reads). The parts were built together, and not timed apart. Two rows come near that: a `fleet/` key uses no index, and went from 52 to 14 s by the folding alone.
A drawn author has little to fold, and went from 1.4 to 0.04 s. The filling of gaps was not timed.

**Wrong guesses.**

- That any two gaps which overlap in time could be one. Those after a join begin at time zero, and the stored histories of format 8 then listed otherwise. Now the second must begin later than the first.
- That an export could use history's pages. Each page folded its segment from the start, and worked out units for updates that it then dropped. An hour of one author of three had not ended after six minutes.
  With that skipped, and pages five times as large, the busiest of the three takes 274 s. The fold is still repeated.

**What is missed.** A `fleet/` key reads every record of the fleet's, 362 MB an hour, so no skimming reaches 0.2 s. Its updates would have to be copied into the index. That takes a pass over each segment at every node, some 4 ms a second by the row above,
for a read that few nodes make.

**Export** is the same query with a prefix, author by author, so it inherits history's account of gaps and its bookmarks.

## With and without it

Of a real process that held a day of 420 authors, by [the manual's method](figures-before-0.4.0.md#reads). Figures in brackets are of an earlier run, in which it held an hour.

| Seconds | Goal | With no index | With it |
|---|---|---|---|
| A trend over an hour: a key of a drawn author; the busiest key | 0.2 | 1.8; 1.8 | 0.11; 0.12 (0.04; 0.08) |
| over a day | 1 | 33; 35 | 0.61; **1.3** |
| over an hour that three authors wrote, of two keys of the busiest | 0.2 | not run | **0.6; 0.9** |
| over an hour, of a `fleet/` key that all write | 0.2 | 55 | **17 (14)** |
| `observed history` of those first two keys, over an hour | | 1.8; 3.3 | 0.15; 0.38 |
| over a day | | 32; 74 | 1.3; 8.0 |
| `observed export` of an hour: 3.5 MB of one author; 147 MB of nine; 556 MB of one of three | | | 0.7; 28; 274 |
| One value; a page of them; `observed list` of all | | | 0.004; 0.12; 4.8 (2.8) |
| Status, members or metrics | | | under 0.01 |

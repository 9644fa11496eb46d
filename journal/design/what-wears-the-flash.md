# What wears the flash

A node wrote 7 GB a day in runs of minutes, and a vessel that takes its own farm should write 2. Those runs hid the largest part, which grows with the archive's age.

## The archive

Each entry's id is a random key, and its origin is at one of 480 places. Once the index is large, each rewrites a page of its own, in the write-ahead log and then in the file.
So an order's entries past the first 8,192 are now *unfiled* at first, as fetched ones were, and are filed 32,768 at a time. A start reads up to that many again.

These are the kernel's counts for a model: SQLite with our table and settings, entries of 200 bytes at 200 a minute, and a flush every two minutes. The rounds' signatures are not in it.

| GB a day | Filed at once | Filed together |
|---|---|---|
| An archive a day old | 4.75 | 0.54 |
| A week old | 5.25 | 1.73 |

**It still grows with age**, towards 2.6 GB once the index has far more pages than a batch has ids. An index for each million entries would hold it to 0.5, and make each search look in all of them. That was not built.

## The observed log

Simulated at 480 by `--bench interests`, seed 11, for 20 s. These are records alone, and few segments close in so short a run.

| GB a day | Before | After | By |
|---|---|---|---|
| A platform | 8.4 | 4.5 | A segment lasts for four times the state that it opens with, and not once. Over a day, openings add about a quarter to the 4.5. |
| A vessel | 0.68 | 0.52 | That, and a patch is logged as itself and not as its pages |

Each flush also writes its last block again, so one a second is 0.35 GB a day, and a file system's journal adds more. A client's write must have its flush. What a relay pushed is on that relay's disk,
so a node with interests lets it wait ten seconds. We did not write 512-byte sectors directly: the count would fall, but flash has larger pages. Nor did we fill the file with zeros beforehand, which spares
the journal but writes every byte twice, and changes how a torn tail is told from damage.

The price of longer segments is that a start replays up to 24 MB, and not 8.

## A real vessel

Seven vessels among 56 real processes, each with a farm of 25 and as many writes of its own as at 480, wrote 18.8 kB a second by the kernel's count, or 1.6 GB a day: 11.4 to the observed log and 7.3 to the decision log.
In those 100 s no segment closed and the archive was not flushed. With the model's archive that is 2.2 GB on the first day and 3.4 after a week, before the rounds' signatures. **So the goal of 2 is missed.**

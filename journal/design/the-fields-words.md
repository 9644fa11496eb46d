# The field's words

## The problem

A review of 0.3.0 found that a newcomer had to learn some twenty coined words before reading the protocol: beat, bid, candidacy, sum, sign, marker, plea and more.
Nine unrelated types were named `Word`. Over 150 test names continued the sentence of the test above, and 24 tests of open bugs passed under names that stated what is false.

This journal keeps the old words. [The glossary](../../docs/reference/glossary.md#older-words) maps them to the new ones.

## What was done

A script renamed identifiers, files and the words in comments, in about 470 files, and left string literals alone. A word with two senses was renamed only in listed files.
The longer names added about 1,000 lines to the daemon and the protocol crates, by reflowing alone.

| Checked | How |
|---|---|
| Hash labels and messages | All string literals were compared before and after. Fourteen differ: seven messages, one test's expectation, five paths of the adversary, and one test's variable. |
| JSON and command-line names | Every renamed field or variant of a type that derives `Serialize`, `ToSchema` or `ValueEnum` was listed. Eight that are seen from outside keep their old names by an attribute. |
| Pinned formats | The files are byte for byte the same. They pin `Debug` text, so their test has a table of the 19 names that changed. |
| Tests | The lists before and after have the same tests in the same order. |

## What stayed, and why

| Word | Reason |
|---|---|
| Bar, host, vouch | The API has them. A second word in the code would have given one idea two names. *Isolation block* would also have clashed with the blocks of a round. |
| `start` as a field and in comments | It is a field of the API's JSON, and an ordinary verb in the same sentences. Only the types were renamed, to `IncarnationId` and `Incarnation`. |
| `rounds/forks` | It extends `Rounds` and uses its private parts, so it did not move to `equivocation/`. |

## What went wrong

Scoping by file was not enough. The compiler caught a word in a second sense only where it crossed a file, and the rest took reading:

- A *sequel* is also a follow-up query of history, and an *excerpt* is also a stretch of the archive.
- A *guest* was also a member that shares a relay's cell in the grid.
- `pool/mod.rs` used *word* for both a roll-call message and an isolation report.
- *Cargo* has no plural, so about a dozen of its uses needed a correction between `payload_block` and `payload_blocks`.
- *Block* already meant the twelve rounds between checkpoints.

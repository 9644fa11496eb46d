# Fuzzing past the signatures

**The problem.** A fuzzer that feeds a decoder random bytes tests postcard and serde. Our own mistakes lie
behind a signature, a hash, or a request that the node must first have made, and a fuzzer can make none of
those. [docs/fuzzing.md](../../docs/contributing/fuzzing.md) lists the targets that came of it.

**Signatures.** A bypass in `Crypto` would have been in the shipped code, one flag from being on. So the
fuzzed fleet gives one member a weak key, for which 64 zeros sign anything. No real roster admits one.

**Answers.** We guessed that one target, a running node that is sent any messages, would reach every decoder
of peers' bytes. A report of the lines that it ran said otherwise: none of the code that applies a patch,
assembles pages or judges a neighbour's entries. A node reads those only in answer to its own request, by its
number, and pages only under their hashes. We did both things that came to mind.

| | Inputs a second | Reaches |
|---|---|---|
| The harness numbers each reply for the node's last request, and deflates entries itself | about 200 | the decoder, and the node's handling around it |
| `snapshots` and `ledger` call the decoders directly | 10,000 to 20,000 | the decoder alone, but far deeper |

**A target that cannot fail.** The first 15,000 inputs to `messages` checked less than we thought: the node never
ordered anything, so could not disagree. A test now makes sure that it does. That test later failed, after
changes to pacing and repair. The harness replayed a recording of the wire, and a recording answers no
questions. It now hands the node whole events, taken from the log.

## What was run

Nothing was found, so there are no regressions yet. Three inputs were reported as slow, and took under 0.2 s when run alone.

| Target | Inputs | Minutes | Edges from the seeds | Edges at the end |
|---|---|---|---|---|
| `messages` | 403,916 | 80 | 16,275 | 23,049 |
| `snapshots` | 16,075,198 | 15 | 1,641 | 3,328 |
| `ledger` | 6,514,583 | 10 | 1,754 | 2,754 |
| `link` | 993,872 | 12 | 3,484 | 4,058 |
| `api` | 386,294 | 36 | 10,966 | 22,866 |
| `mqtt` | 27,311,034 | 5 | 320 | 2,310 |
| `proof` | 19,788,122 | 18 | 1,875 | 4,580 |
| `files` | 2,555,596 | 13 | 17,744 | 25,483 |
| `log_file` | 2,350,230 | 5 | 368 | 424 |
| `decision_log` | 75,464 | 11 | 4,516 | 4,907 |
| `records` | 1,640,536 | 25 | 3,467 | 6,624 |

The minutes are by the clock, on a machine so busy that a fuzzer often had a tenth of a core. They are summed
over several builds, between which the code and the seeds grew, and edges count the libraries' too. `messages`
was still finding new code when it stopped. For part of its time it ran with the harness that ordered nothing,
and then looked only for panics.

Partway through, all the corpora together ran these shares of the lines. That includes the honest run from which
the seeds are taken.

| `fleet` | `order` | `ledger` | `mesh` | `node` | `observed` | the API |
|---|---|---|---|---|---|---|
| 96% | 96% | 91% | 87% | 87% | 83% | 69% |

The assembly of pages and questions about history were missed then, and have had seeds since. Still hardly
reached: a follower's `retrace` around the judging, the plane, absentees, and an author's answer about history.

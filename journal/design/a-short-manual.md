# A short manual

## The problem

At f7e1ea2f `docs/` had 58,000 words, by `wc`. Each mended bug had added its sentence to two or three pages, so a technician who wanted to know how to take a lock
off met the size of the ledger's memory for withdrawals. Founding a fleet was told twice, and neither telling gave anyone a key, so a fleet that was founded by the
guide could not lock out a turbine without a visit to a third page. Some sentences were of code that had gone: that a node on a thin link is never live, for one.

## Options

| Option | What came of it |
|---|---|
| Keep every fact, in fewer words | This is how the pages had grown hard to read. Not tried again. |
| Move the fine print to a page of its own | The same words in another file, and as quick to go stale. Not tried. |
| Give each fact one home, by who needs it | Chosen. Ten pages went from 25,400 words to 14,600. |

## Where things went

| A fact that | Lives in |
|---|---|
| Changes what a crew, an operator or a client should do | One page of the manual. The others link to it. |
| Describes one field | Its doc comment, and so `/openapi.json` |
| Says why a request was refused | The refusal's own `detail`, in `ledger/src/refusal.rs` |
| Bounds the ledger's memory | The table in `ledger/src/once/mod.rs` |
| Says what stops one liar | A comment on its character, in `liars/src/lib.rs` |
| Is a constant of the shaper, or the arithmetic of an attack | [Measuring the link](measuring-the-link.md) and [liars](liars.md) |
| Is a word of one module | The top of that module |

Most of the fine print turned out to be beside the code already. The cost is that a client's author who meets a rare refusal must read its `detail`, and not the manual.

`scripts/figures` had a second copy of every goal, which had gone stale, and drew two plots that no page showed. It now prints the figures of whatever runs it is given,
and the goals stand only in `docs/performance.md`. f7e1ea2f has the plots' code.

## Fine print that had no other home

- Members that choose BLS keys which cancel can be listed in a sum that they did not sign, and so can be framed. Nobody else can.
- A node's card holds its Ed25519 and its BLS key, each signed by the other. So comparing the first by another channel vouches for both.
- A removed member hears nothing more once its removal is certified, a few seconds after it is final. Nodes that nobody can tell, such as those on its own island, still share with it what they write.
- Motions that waited out a cut at one node are judged in one step, so in a small fleet the later ones can be refused as `too_much_weight`.
- A phone checks permits under the last eight rosters that it saw at its node, and has their keys on that node's word.
- A node keeps the receipts of a member's last 256 batches that add, 64 others, and a disk's first 64.

## Following it

From a fresh clone of ca988e10, `scripts/demo`, the README's five commands, `play` and `dish` all worked. So did `scripts/build-deb`. Its package was unpacked elsewhere, and
the commands were taken from its own pages: the founding of six members, a lockout, a working day with a permit, a person's NOT isolated, a proving, and the admission of a vessel.
Each member had a network namespace, and `sudo` and `systemctl` were stand-ins, so `apt` and the systemd unit were not tried.

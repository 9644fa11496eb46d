# What a liar's beat costs

**The problem.** 159 liars of 480 who sent each event to half of the fleet [all but halted it](liars-under-lists.md), and nothing convicts them.
All figures here are simulated, on geo, with no telemetry, from one run each. Unless said, they are of 66 liars among 200 on 0.035 of a core, lying for 30 to 50 s:
`liars halve --nodes 200 --liars 66 --cores 0.035 --watch`. A run has some 130 decisions, so its p99 is about its worst, and moves by 3 s for no reason.

## What the counts showed

We had blamed the answers. `--watch` now counts what honest nodes check and send, and it found four causes. A node was checking a dozen totals in each round.

1. **Bids that could not win.** While bidding was closed a node still took 24 a round. Liars' beats cited those, so whole lines could not be read without 20 fetches a second.
2. **Answers in part.** A want for a list's beats was answered with whatever its reader had, which cost a full check and made nothing fit.
3. **Liars' bodies were in every sum.** A body adds 70 µs to a check, and a sum can't be split. So at 480 every check cost 12 ms and not 2, and each line's second sum had the same liars again.
   That needs no halving: under `spoil-list` a node checked some 500 bodies in each round of 2.4 s.
4. **Late checks at the wrong moment.** Beats that no list names must still be checked, in case they show a fork. Each took a node 0.3 s, and with a third lying every honest member is needed.

## What each change gave

Seconds to final under `halve`, as p50 / p99. Other work landed between the two halves of the table, so compare only within one.

| | | A round, s |
|---|---|---|
| As it was, on 0.03 of a core | 41.8 / 50.6 | 4 |
| No bid is taken unasked while bidding is closed | 23.9 / 30.1 | 2.3 |
| And a list's want is answered only in full, and checks are paced by their bodies (not measured apart) | 15.9 / 25.4 | 2.1 |
| And a list of a round with 24 bodies or more travels with its total | 12.3 / 21.5 | 1.9 |
| And such a round's verdict is not asked for, nor a relay's sum held up by its check | 12.6 / 19.3 | 1.9 |
| | | |
| All that, and late checks just after the node's own beat has left | 11.6 / 23.4 | 1.8 |
| And loners are set aside | 11.9 / 17.8 | 1.9 |

`false-citation` went from 10.0 / 17.0 to 9.5 / 11.3 with the better moment for late checks and a longer wait for a quorum without loners. `spoil-list` gave 7.8 / 14.9 with loners.
All but the first change and the full answers do nothing until a round has 24 bodies. A calm of 240 nodes gave the same figures to the last digit with them on and off.

## Loners

A member is a loner if its bodies keep being rare. When there are 24 or more, relays add up their beats apart, and nodes leave those sums unchecked unless a quorum or a list needs them.
Under `spoil-list` that makes two checks in a round, one of two bodies and one, later, of all the liars'. Under `halve` it gains little at 200, since lists still name a few loners, and each must be proven.

- **At first, rare meant four signers, in two of three rounds.** In ragged rounds a seventh of the honest were then loners too, every quorum needed liars, and that kept rounds ragged: 13.9 / 23.5.
  Now the test is made stricter until the rest are a quorum.
- **A loner's list was never fetched for.** With 20 of 81 killed, members that had no other list stalled a round for 8 s.
- **Waiting 0.6 s, and not 0.36, for a quorum without loners** gave 12.9 / 23.9.

Liars can avoid being loners. `mingle` does: it halves, spoils, and signs alone only in every fourth round. **It gave 17.8 / 26.4**, before the better moment for late checks, and is the worst that we have.

## Listers who are due

Killing the three who were due had come to cost over 4 s in a round. The wait for more listers was as long as the last round, which had itself waited for a list. It now leaves that wait out.
With the first three lists of every round lost, rounds then took 2.0 s and a lockout 24.9. Making the first call at half time gave 1.55 and 15.9.
`false-citation` by all who are due had taken 37.6 s, and took 16.6 after the first two changes above, and 10.6 after all.

## What failed, or was not built

- **Waits that grow with the round**, from 0.4 s to 0.8, for listers and members: 12.3 / 21.1, against 12.6 / 19.3. With members waiting for any beat that could harden a vote: 12.3 / 23.6. It was ten lines, and was not committed.
- **Listing only beats that came by both paths**, or that a sample of neighbours hold. It would cure `halve` as written. But a liar that reaches nine in ten passes any such test, and every reader still lacks some liar's beat. Reckoned only.
- **Short answers, from each line's sum kept apart.** Lines are checked only together, so nobody can vouch for one, and half of every line's liars are lacking anyway. Reckoned only.
- **Remembering each body's multiplied key.** By itself that costs about three times what it does in a batch, which is all that it would save. Reckoned only.
- **A budget for late checks.** It would save a fifth of the processor under attack, and let a fork go unproven meanwhile.

## Open

- A run at 480 is slow to simulate, and none was finished. The first 15 s of `halve` made rounds of 2 s, where they had been 5 s and more.
- Totals that are checked together are added together, and served so. After three such steps they count members too often to be added again, and one check becomes several.
- A total that comes with a list is not signed, so a liar can attach a false one and cost a check.

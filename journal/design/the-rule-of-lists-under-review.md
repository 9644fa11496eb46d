# The rule of lists, read by someone who did not write it

**The problem.** [The new rule](the-rule-of-lists.md) had been checked only by its author, with liars that follow fixed plans. We read
[its argument](../../docs/design/safety.md) line by line against the code, and added liars that search. Every figure is from the model or a drawn history.

We found no way to two orders, two verdicts, a stale read or an honest double signature. What we found is about progress and load.

## Found and mended

Each had a test that failed first.

| Flaw | How we knew | Repair |
|---|---|---|
| **Rounds had no pace.** Today's rule has a period, and this one had none, nor did it ask the node for one. Liars and a few members on quick links could run rounds as fast as they can sign, and leave the rest behind for good. A fleet of one would spin. | The checker had shown it on its first run, and was then given a delay of 10 ms. With that taken out, `Restarts` 0 and `Censor` 14 halt. | Two rounds take 100 ms at least. The delay is out of the checker again. |
| **One forker in four could make honest members refuse each other.** The argument said that it took many. Its account was as large as an honest member's, so it could have one member build on a new chain of branches every two rounds. The fifth chain was more than a peer had room for. | `a_lone_forker_can_not_make_one_honest_member_refuse_anothers_list` | A forker's account is small, and an honest one holds all that a lone forker can show the whole fleet. |
| **A replay could have halted the fleet at the switch of rules.** The sum of one of today's events looks like that of a beat. The node was to pass all its own to `note_own`, and the only first fences were at epoch 0. So a replay made a member suspect, and with a third suspect nobody is ever cleared. | `its_own_events_from_before_this_rule_do_not_make_a_member_suspect` | `Fences::before`. **The node must use it.** |
| **A roster vouched for later epochs.** A list that came early was checked against the key of the epoch before. With a key that had just been replaced, a thief could so have its owner taken for a forker. | `a_roster_vouches_for_no_signature_of_a_later_epoch` | It refuses them. Sums still leave that to the caller. |

### How large a forker's account is

| Branches | `Restarts`, seeds 0 to 3,999 | An honest account, for each voter |
|---|---|---|
| 0 | Halts in 3 and 233 | 4 |
| 4 | Halts in 1903 | 8 |
| **8** | Nothing | **12** |
| 16 | Nothing | 20 |

Our first guess was 0, since no honest member needs a forker. But while a member with a lost disk waits to be cleared, the quorum may need one.
Eight is the least that passed, and proves nothing: a forker can always withhold that help. The price is an honest account six times what it was,
which an accomplice has too. A sponsor that forks after spending more than 8 then blocked even events within the cap, which we found by reading and mended.

## Found and open

Both have a test in `crates/order/tests/lists/bombs.rs` that is expected to fail.

- **A heavy list with many faces.** The limit on loads is for each variant. One of the four listers who may carry 88 kB signs 158 variants, and 158 liars who never fork cite one
  each. An honest list names them all, and so rests on **12.9 MB**. That is the design review's eighth flaw again, at the price of one expelled liar each time.
  Leaving such beats out of honest lists would not do, since a liar's list can name them, and honest members can be shown variants too.
  The cure that we see changes the format: a list is valid without its load, and a head skips the loads of any author with two lists of one round below it. It is best made before a node runs the rule.
- **The fork bomb is real.** A forker with one accomplice can have a member take more than a peer has room for. Doubling the accounts doubles the accomplice's too.
  With two forkers a tree of branches fits under one beat, so we expect each round to need another doubling. That part is argued, not run.

## Liars that search

`Search::Hunt` has no plan. Its moves are which links are late, when liars sign, what they cite and name, whether they fork, and who is shown what and when.
It keeps the longest calm, goes back some rounds, and tries other moves. Half of the hunts keep one election open, and half keep a proposal out.

| Try | What happened |
|---|---|
| All moves drawn anew in each round | It held a proposal out for 51 to 63 rounds, where a calm with idle liars takes about 15. |
| Moves kept from round to round, with the victim chosen by rank | It reached 125 rounds against a rule that jumps when stuck. |
| A trial ends when the liars' own view shows that they have lost | 131 rounds against that rule, and 108 against one whose patience never grows. |

**It never drove a flawed rule to the limit of 240**, as `Splitter` and `Rusher` do. Against members that wait no longer than listers, it reached only 79.
It does find a planted flaw of safety at once. So it is weaker than a good plan, and that it finds no halt in the true rule says little.

## The long run

With the repairs, on seeds 8,000,000 to 8,001,999, **nothing was found** in the twelve kinds of history, in 20 hunts of 1,500 vain trials, or in the full search of 380 fleets.
The longest hunt took 83 rounds. The pace has blunted `Rusher`: its longest calm is 24 rounds where it was 40, and it first halts a rule that jumps in seed 225, where it did in 25.

## The long `Censor` run

Seeds 7,003,475 and 7,009,347 take 193 rounds. Both have ten members, with the last head before the gap in round 21 or 22 and the next in 186. The plot's liar gives in
every 41 rounds, and with ten members it is no candidate in one round of five. Three misses give just 22 + 4 × 41, though we did not look up the ranks. The first head after the gap ordered the proposal. So it is the
plot's own doing, in a fleet whose quorum needs the liars, and no censorship. Five misses in a row would pass 240 and fail the check.

## Attacks that failed

All by reading, but for the last.

| Attack | Why it fails |
|---|---|
| Today's event as a beat, or as half of a fork | The hashes have different labels, the height is signed, and no epoch has both rules. |
| A fresh read in a closed epoch, from members that sign on | The reader must order up to K−4, and so meets the closing head. |
| A bid that is first cited while a later one is being recounted | The quorum that was already held has passed it over. |
| A beat planted in the floor, to change what a head orders or to fake freshness | A head reads lists only two rounds above the floor, and a signature counts only in a list that the signer holds. |
| Skipping a recount because no list here is late | The recount then has the very same votes in this view. |
| A member cleared at K that can't list K−1 | Whoever signed K can, and a restart of theirs needs a later K. |
| A panic by a huge round, clock or member, or by a list of pruned beats | Each is refused before any arithmetic or index. |
| Fleets of one to four, a liar of no weight, a member that is a quorum alone | `Search::Tiny` found nothing. In a fleet of three or fewer a lost disk is never cleared, which the argument now says. |

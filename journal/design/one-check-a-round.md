# One check of sums in a round

**The problem.** Among 480 real nodes, BLS took 8 to 10 ms of each node's second in a calm, and 11 to 14 while 150 came back. A gateway has 60. A round took 2.8 checks:
the quorum, the rest of the beats once a list named them, and the attestations, which relays and then every node checked.

Every figure here was taken on a machine with two to five times as much work as cores. Real times are therefore the best of many tries, and still a third above a quiet machine's.

## What a check is made of

**Real** microseconds of `blst`'s own calls, the best of 300.

| | µs | | µs |
|---|---|---|---|
| Unpack a signature | 21 | Miller loop of one pair; each further pair | 340; 205 |
| Test a signature's group | 63 | The same loop with prepared lines | 224 |
| Hash to the curve | 86 | Final exponentiation | 421 |
| Multiply a signature by 192 bits; by 64 | 117; 48 | Multiply and add 3 keys; 20 keys | 477; 2,117 |
| Add 80 keys | 90 | | |

The old code already tested only a total's group, had one final exponentiation in a check, and added keys by blocks. The library already picks its fast instructions when it starts.
So no single check could get much cheaper, and the gain had to come from fewer checks.

## Cheaper steps

**Real** µs from `cargo bench -p tidewatch-fleet`, the best of 120, with the old and the new program running side by side. Figures that should be equal differ by up to 30%.

| | Before | After | Why |
|---|---|---|---|
| Prepare for a round, and sign its beat | 549, and 2 hashes with 2 multiplications more (406, reckoned) | 436 | Each base is hashed once, and no longer multiplied by 1. The signer multiplies one point by its key, and not two. |
| Check 330 signers of 1; 2; 3; 5; 20 bodies | 1,600; 2,600; 2,800; 3,000; 4,400 | 1,400; 2,300; 2,300; 2,500; 4,000 | A body's point is remembered, and multiplied by the curve's shortcut. Three bodies are paired one by one. |
| Add a line of 22 | 440 | 464, and nothing for a second time | A signature is unpacked once, however many totals it enters. |
| Check two rounds and a certificate | 5,400 | 3,700 | One final exponentiation, and one pairing with the generator. |

Three of the library's calls have no safe form, so `fleet/src/curve.rs` has three lines of `unsafe`. A test holds the signatures to those that the library's safe calls give. The node no longer keeps
half-made signatures, from which anyone who read its memory could have signed anything in that round.

**Why totals may share a check.** Each equation but the first is raised to a secret random weight of 64 bits. Without weights, a liar could add a point to one round's sum and take it from another's.
The node would then serve two sums that each fail alone, and be taken for a forger. The weights are sound only in a group of prime order, so each total's signature is tested for its group. A test plants both faults.

## Fewer checks

A list of round k is first cited in round k+2, and a member may sign that only with the quorum of k+1. So the beats that the list names can wait for the check of that quorum, and *ride* in it.
Attestations ride too, and a relay checks its two lines of them together. Nothing is used before its check, and every sum is still checked, so forks and dissents are found as before.

**Simulated**, with the same price for each step before and after. A calm is `measure --nodes 160 --rate-percent 58 --uneven-disks --cores 0.035 --seed 1`.

| Calm | Checks a second | BLS, ms a second | A round, s | p50 / p99, s |
|---|---|---|---|---|
| Before | 2.6 | 6.4 | 0.95 | 4.42 / 5.03 |
| Cheaper steps, and attestations together | 2.4 | 5.8 | 0.93 | 4.28 / 4.81 |
| And the rest of a round rides | 1.3 | 4.7 | 0.91 | 4.29 / 4.85 |

Riding makes the check before each beat dearer, and we feared that it would slow rounds. It did not. On a short processor (100 nodes on 0.016 of a core) rounds went from 1.32 s to 1.14, and the p50 from 6.4 s to 5.3.

| p50 / p99, s, and BLS in ms a second | Before | Every old round rides in every check | Old rounds gather first (kept) |
|---|---|---|---|
| 31 of those 100 come back, seed 1 | 9.1 / 12.4; 5.9 | 9.4 / 15.5; 5.7 | 8.4 / 12.8; 5.2 |
| Seed 2 | 8.5 / 13.8; 6.1 | 11.8 / 17.3; 5.6 | 7.8 / 11.3; 4.5 |
| A third of 100 faded under TCP, on 0.022 | 13.2 / 37.5; 8.6 | 12.2 / 37.2; 7.9 | 11.0 / 29.9; 6.7 |
| 40 of 121 spoil totals | 5.8 / 8.9 | 5.7 / 8.2 | |
| 40 of 121 fork; all expelled after | 13.6 / 22.4; 25 s | 9.6 / 18.7; 20 s | |

Each cell is one run, so a p99 is nearly its worst proposal. The last column also checks, for an open election, only the rounds that are its rows.

## On 480 real nodes

One profile each, with every other change of the same days. The later host was slower: QUIC took a fifth more there.

| BLS, ms of a node's second | Before | After |
|---|---|---|
| Calm | 8.0 | 6.3 |
| While 150 come back | 11.2 | 5.9 |

The floor is about 2.8, so the calm is still over twice that.

## What went wrong

- **A list that named a fork waited for a check that a stalled fleet never makes.** It was taken 1.6 s late. `a_third_branch_is_taken_only_when_a_voters_list_names_it` caught that, and in a stall such a list is now checked at once.
- **A ride is not free.** At first any old round with news rode in every check. Members who come back bring their last beats by ones and twos, and each node then checked 22 totals of old rounds in ten seconds.
  A total that rides costs over half as much as a check of its own. Now only the round two below rides unasked, and older news gathers for 2.4 s.
- **Nodes asked for beats that they held.** In an idle fleet a list waited 1.4 s for the next check, and after 0.9 s its reader asked neighbours for the beats that it named: 1.7 wants a second. A calm never showed it.

## What was not built

- **Leaving late sums unchecked for good.** A node offers its neighbours only what it has checked. So two late branches of a fork, shown to two nodes, would never meet.
- **Prepared lines for the generator.** The library's loop for prepared lines takes one pair, at 224 µs, where that pair adds 205 to the shared loop. A loop of our own might save 4% of a check.
- **The total key less the absent.** A round's signers are split between two or three bodies, so no body is near the whole fleet. Blocks need at most 80 additions for each.
- **Sending signatures unpacked.** It would save a relay 0.9 ms a round, and cost 2 kB of uplink before every beat, which a faded link lacks.
- **New prices in the simulator.** By the table above a pairing is overpriced (350 µs) and a key's multiplication underpriced (70), but whole checks agree. The meter now counts what the new code does, at the old prices.

## What is left

By the first table, a calm round among 480 now takes about 4.8 ms, where it took 7.7 (both reckoned). Unpacking 76 signatures is 1.6 ms of that, and 44 of those are a relay's two lines.
A calm that used one direction of the grid would save half of them. A wary relay still checks each of its lines by itself.

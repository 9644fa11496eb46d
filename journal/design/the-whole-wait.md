# The whole wait

## The problem

One decision is final in about 4 s, but a crew waited for five steps in series: a lockout, a dispatch, a read, a lock and a permit.
The permit also waited for the next checkpoint, which comes every twelve rounds. A command with several keys proposed for each in turn.
The goals were a p99 of 20 s from the first request to a permit at 480 nodes, half of 0.3.0's wait, and 6 s for a NOT isolated.

## How it was timed

`scenarios/whole-wait.toml` adds 40 boardings a minute to the full load, with a register and passkeys. Each crew asks at a vessel, and its plant answers
as soon as its platform shows the lockout. `whole-wait-five-steps.toml` takes the old steps, so 0.3.0 can play it through `--tidewatch`.

These runs had **40 real nodes** on geo links, on a machine that other work kept full (a load of 80 to 150 on 32 cores). Each had 64 or 75 boardings, so its p99 is its worst.
The builds were 4959347a and 914dd27f, in the release profile with 16 codegen units. All are in seconds.

| Run | To a permit, p50 | p99 | Lockout | then until the lock is final | then until the permit | One decision, p50 and p99 |
|---|---|---|---|---|---|---|
| 0.3.0, seed 1 (see below) | 24.5 | 30.7 | 4.9 | 12.8 | 7.2 | 4.3, 6.3 |
| Interim certificates alone, seed 1 | 20.0 | 22.9 | 4.6 | 12.2 | 3.1 | 4.2, 5.9 |
| **All three changes, seed 1** | **14.4** | **17.8** | 4.2 | 8.1 | 1.8 | 4.0, 5.8 |
| 0.3.0, seed 2 | 26.4 | 32.2 | 5.4 | 13.9 | 6.8 | 4.7, 6.8 |
| **All three changes, seed 2**, beside that run | **16.7** | **22.6** | 5.3 | 9.3 | 1.9 | 4.5, 6.7 |
| With locks on a pending word, seed 2 (not taken) | 11.7 | 14.9 | 4.5 | 5.4 | 1.9 | 4.0, 5.8 |

The three middle columns are medians. **The wait fell by 1.4 to 1.7 times, which misses the goal of two.** The limit of this design is three decisions in series and one
round for the certificate, or 13 s at 4 s a decision. The crew spends nearly all of that waiting for rounds.

A NOT isolated took 0.8 to 0.9 s, and at worst 2.4 s, until no node said safe. 0.3.0 takes the same, since a pending NOT isolated already counts at each node that hears it.
In the first run of 0.3.0 the lab said NOT isolated at another platform, which rules 7 refuse. The lab then went on polling, which loaded that run. It now speaks at the turbine's platform.

**At 480 real nodes that design missed the goal of 20 s too.** [Early locks](#early-locks-two-decisions-in-series-not-three) later met it. These are one run of each on one rented 32-core machine with no AVX-512, which ran nothing else and was nearly full. Each had 113 boardings, and every promise that it tested held.

| Seconds, p50 and p99 | To a permit | NOT isolated | One decision | Busy cores | A node's kbit/s out | Its kB/s to disk |
|---|---|---|---|---|---|---|
| 0.3.0 in five steps, seed 3562703409 | 37.5, 48.4 | 1.9, 3.9 | 7.4, 8.7 | 29.0 | 693 | 79 |
| 53d414e1 in two, seed 1771144749 | 25.7, **28.2** | 1.6, 3.3 | 6.9, 8.6 | 27.3 | 731 | 127 |

That is 1.7 times at the p99 and 1.5 at the median. A decision took 7 s there, since each voting thread waited for a core for 0.3 s of each second, and the wait is 3.7 decisions.
The second build has every other change of this release as well. The 38 kbit/s and the 48 kB/s more were not traced, and interim certificates may be much of both.

By command, in the demo with 8 nodes and a round trip of 600 ms, with a word by hand:

| | 0.3.0 | Now |
|---|---|---|
| From the lockout to a permit for three people, three times | 16.5, 14.7, 16.9 | 8.4, 7.2, 6.6 |
| Three locks off, three times | 5.4, 5.8, 5.7 | 2.7, 2.4, 2.8 |
| Lockouts of several turbines | 11.8 for six | 2.5 for eight |

## Interim certificates

They took the wait after the lock from 7.2 to 3.1 s by themselves. What is left in five steps is the permit's proof of freshness.

- **More checkpoints of the usual kind** was the plain design, and was not built. Every certificate is a base: it moves the floor, is written to the log, and tells neighbours to jump.
  Each also hashes and copies the whole ledger. And a node that meets a certificate for a head at which it opened no checkpoint stops.
- **A checkpoint on request** would have let a liar set the pace, and members would attest at different heads.
- **An interim checkpoint** has the order's hash, and zeros for the ledger's and the roster's. No listing matches it, so a liar that serves one to a returning node is simply
  caught serving a false answer. Its form is the same, so old verifiers and phones check its permits unchanged.

At first a head was interim if an entry since the last checkpoint had a `boarding`, and that checkpoint was three rounds old or more. A node that jumps or restarts does so at a checkpoint,
where that state is empty, so it agrees with the others.

The cost is reckoned, and not measured by itself. A fleet in which nobody boards pays nothing. At the bound, a block has four certificates in place of one:
24 kbit/s more, of about 690, and 1.6 ms of BLS for each. A guest gets each from its host, for about 200 bytes and one check. A node does not verify its own interim certificate
a second time, since it has checked each term and builds nothing on it. In the runs above, cores and traffic differed by less than the noise.

The API also looked for the certificate only once a second. It now looks ten times.

## One signing for a lockout and a dispatch

The first design was a new kind of decision. That is unsafe in a fleet that upgrades node by node. A liar could enclose the new kind in a withdrawal or a forward. 0.3.0 can't read what is
enclosed and the new release can, so the two would give different verdicts, and even different agreed times, under the same rules 7. Many functions open an enclosed proposal, and several know no rules.

So the request is an ordinary dispatch that cites the hash of its turbine's name, and whose consent names that turbine. Both releases read it, and rules 7 refuse it alike.
It inherits a dispatch's expiry, authority and withdrawal. The price is that it needs a register, where the consent is signed. Three details differed from a plain dispatch:

- It cites no live grant, so a person's fifth withdrawal let go of the first one's receipt. Such receipts now last for ten minutes, up to 64 of them.
- In a refounded fleet, its consent names that fleet. Otherwise each new lockout would begin in doubt.
- A survivor of a refounding restores it as two holds, since its crew may have left.

## One request for the locks and the permit

With the single signing, this took the p50 from 20.0 to 14.4 s. The two were not timed apart. The single signing saves little when the plant is quick, because the dispatch ran beside the word.
This request drops the read, and proves freshness beside the lock.

**Wrong guess:** that the lock could go on beside the word, which would leave two decisions in series. A lock on a turbine with no word raises `not_isolated`, which pages
until someone acknowledges it. So the node holds the signatures until the word is final, and starts its proof then.

[locks-on-a-pending-word.patch](locks-on-a-pending-word.patch) hung the locks as soon as the node heard the word pending, and saved about 3 s.
But in one of its 148 boardings the lock was ordered before the word. Whenever a word's bid missed its round, the control room would have been paged for nothing. The next section mends that.

## Early locks: two decisions in series, not three

The order can't be told which of two authors' proposals to take first. These were the ways round that. Only the last was built.

| Option | |
|---|---|
| The vessel's bid carries the word ahead of the lock | Two passkey signatures already overflow a bid, so most real crews' locks travel with candidates, which may lack a word whose bid has lost. The false page becomes rare, and stays. |
| The vessel forwards the word as a proposal of its own | A forward fits no bid, so the lock overtakes it. |
| The ledger refuses such a lock until the word is there | A refusal spends the signature, and a lock should never be refused for the order of two packets. |
| Hang the lock once a quorum has cited the word's bid | It is safe, but gains about half as much. |
| No alarm while any word is pending at the reader | A guest may not have the word, and a plain `lock-on` would be excused too. |
| Hang the lock at once, without waiting to hear the word | It saves one more round with the lab's plant, which answers at once. A real plant can take minutes, and then `board` would time out with the locks on. |
| **The node marks the lock, and the alarm gives a marked lock's word 20 s** | Chosen. The order of the two no longer matters, since the permit is cut from whichever comes last. |

The mark is a constant in the request's `after`, which nobody signs and no rule reads for a lock. So no verdict, format or load has changed.
No promise is weaker. Before, a person who stepped across while `board` was waiting had no lock on, and raised no alarm at all. A NOT isolated still raises its alarm at once, and a plain `lock-on` is never marked.
A node hangs early locks only behind a word from the turbine's own platform that the ledger would now grant. In a group, every part must be safe or have such a word.

These are 40 real nodes, debug builds, 111 boardings each on seed 1, one run of each on a machine with a load of 50 to 110. Each cell has the median, the p90 and the worst, in seconds.

| | Lockout | then the word | then the lock | then the permit | Whole |
|---|---|---|---|---|---|
| Before, at 05e4e281 | 3.8, 5.0, 5.5 | 3.7, 3.9, 4.0 | 3.8, 5.1, 5.3 | 1.7, 2.5, 2.6 | **13.4**, 15.2, 16.5 |
| Early locks, and certificates two rounds apart | 4.1, 5.4, 6.0 | 3.9, 4.1, 4.5 | 0.9, 2.3, 2.7 | 1.1, 1.9, 2.6 | **10.8**, 12.4, 13.5 |
| At ab384723: certificates in the next round, and other work on the rounds | 4.2, 5.2, 5.6 | 3.8, 4.1, 4.9 | 0.8, 1.7, 2.5 | 1.0, 1.1, 1.8 | **10.3**, 11.7, 12.7 |

So early locks gain 2.9 s by themselves. One lock in those 222 was ordered before its word. We also stalled five real nodes until a word expired behind its early lock. `board` then gave no permit and named the lock, and the alarm came when the 20 s were over.

**At 480 real nodes the p99 is now 19.8 s,** for a goal of 20, and 2.4 times as quick as 0.3.0. That is one run of 4e666929 on one 32-core machine, with seed 2635101553, and every promise that it tested held.
With so little to spare, another run could miss the goal. The earlier runs were on another day's machine, but one decision took about as long.

| Seconds, p50 and p99 | To a permit | NOT isolated | One decision |
|---|---|---|---|
| 0.3.0 | 37.5, 48.4 | 1.9, 3.9 | 7.4, 8.7 |
| 53d414e1 | 25.7, 28.2 | 1.6, 3.3 | 6.9, 8.6 |
| 4e666929 | **16.6, 19.8** | 1.4, 3.3 | 6.7, 8.4 |

### A certificate in the next round

An early lock comes one round behind its word, whose entry has just opened an interim checkpoint. A gap of three rounds then costs the lock the most that it can.
So an entry whose permit names people now has a shorter gap. An entry that names nobody keeps three rounds.

This is simulated: 120 nodes with 0.06 of a core each, no telemetry, 40 such entries a minute for two minutes, and one seed.

| Gap, in rounds | From the verdict to the certificate, s: mean, p90, worst | To the verdict, mean | A node's kbit/s |
|---|---|---|---|
| 3 | 1.38, 2.5, 3.3 | 3.90 | 127.8 |
| 2 | 1.23, 1.8, 2.6 | 3.94 | 129.6 |
| **1** | **1.02, 1.0, 1.8** | 3.89 | 130.9 |

**Wrong guess:** we expected a certificate in most rounds to slow the rounds, and first built a gap of two. But attestations ride with beats, and in the round's own check.
The bound is now one certificate a round. Liars can reach it only on a turbine that has a crew's lock on.

### What is left

The wait is two decisions, one round for the word to be heard, and one round for the certificate. To save another decision, the plant would have to isolate on a lockout that is still pending.
A request that is then refused would have stopped a turbine, and a word that was ordered before its lockout would be refused. That was not built.

## Many names in one command

The command proposes from one thread for each name, and the node's bids carry them together. A batch in the ledger was not needed: the API already took 29 lockouts at once
in 4.9 s, and locks and NOT isolated must each be judged alone.

## What a second reader found

Six trials on five real nodes gave no wrong answer, and two small faults, since mended.

- A boarding that names one person twice hung the lock, and then failed as `already_pending`. The node now refuses it before any lock is hung.
- In a cut, `lock-on T042` did not find that node's own pending `lockout --crew` by the turbine's name, and asked for an id. It now finds the lockout, and is refused as `lockout_not_final`, as the id would be. Taking the lock was not tried: the order could judge it before its lockout.

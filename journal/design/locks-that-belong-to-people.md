# Locks that belong to people

The fleet agreed quickly on the wrong thing. With T042 locked out, `T42` and `banana` could be too. A lock was a
node's, so a colleague could take it off and its owner could not from anywhere else. We took the rules from OSHA 1910.147:
(f)(3), each person's own lock on a group lockout; (f)(4), no gap at a change of shift; and (e)(3), removal by others only after
making sure that the person is clear. The code is in fc416e1 and 5594ff3. [docs/locks.md](../../docs/reference/locks.md) is the result.

Times are the best of thirty on one core of a busy machine, with 480 members, 1,500 turbines, 400 crews and 3,000 people.

## What a signature covers

A captured node sees every signature that passes. We weighed three ways to keep it from using one twice, and built only the last.

| | Why not, or why |
|---|---|
| The person signs the proposal's own origin | No new memory. But a draft would reserve a sequence, and each that was abandoned would leave a hole in the marks. And since two proposals under one origin expel their author, a slip in reserving would cost a node its vote. |
| A counter for each person | A lock made on a dark vessel would lose its number to the next thing that its owner did elsewhere. |
| **The request, one node and a time** | No other node can use it. The ledger keeps each person's last ten minutes of times, and four older ones. |

Once all 3,000 have signed five times those marks take 131 kB, and a checkpoint 1.1 ms where it took 0.74. A lock that waits in a cut is refused if
its owner meanwhile signs four or five things elsewhere. That is the one way in which what locks can fail to wait.

The signature also covers the turbine's *name*. Otherwise a node could give "release T042" the id of T043's lockout.

## Passkeys

[A library checks them](who-checks-a-passkey.md). The signed bytes are put together again from what travels, as in the standard's *limited verification algorithm*.

That lets the known parts stay behind. A clear takes 116 bytes with a token, 205 with a key file and 264 with a passkey, whose three fields
alone are 252 as the browser gives them. Judging one takes 0.3 ms.

A passkey signs blind, and its page comes from a node. No rule in the ledger can mend that, and the guide says so. The commands work out the
challenge for themselves, and compare the draft with what they asked for.

**Enrolment.** Our first thought was that controllers compare a fingerprint by voice. But a captured node that has swapped the key shows
its own fingerprint to everyone. So the key is offered at one node and must sign at another, where the phone would fail.

## The register

It takes 284 kB. It is the first thing in the ledger's bytes and is cut into pieces by itself, so their hashes are kept until it changes.

| | A checkpoint's hash |
|---|---|
| No register | 0.74 ms |
| Cut and hashed each time | 1.54 ms |
| Hashes kept | 0.74 ms |

We had expected worse of hashing it whole. The larger gain is that a returning node already holds those pieces: in our test a lockout changes one piece, and a new
turbine at most four. 1,497 real German turbines import from their register's export as it is.

**Names.** "Ignore punctuation and leading zeros" is not an equivalence: `T102` is `T1-02` is `T12`. We drop the zeros that lead a group of digits, then
the punctuation, then zeros again. So `A01-02` and `A0102` are two names, while `B1-23` and `B12-3` are one, which broke three of our own tests. A register with both is refused.

## A stall

Expiry is judged by a winner's time, which is its parents'. After a stall they are from before it.

1. **Pass over what the winner's own clock says has expired.** We wrote this first, and argued that what it missed could not be helped. It passed a test that proposed
   four seconds into a stall. Then we tried the first seconds, in which a node of an idle fleet has yet to sign its last round.
2. **Judge two rounds later.** Not built: it would slow half of all decisions by two rounds.
3. **Count the same votes again, without those cast after the expiry.** It is the election that we already have, and is skipped when it could not differ.

| Releases granted after a stall of 200 s, of 8 (simulated, 4 nodes) | At once | 0.3 s in | 1 s | 2 s | 3 s |
|---|---|---|---|---|---|
| The winner's clock (5594ff3) | 6 | 5 | 5 | 3 | 0 |
| The second count (5075a2a) | 0 | 0 | 0 | 0 | not run |

What is left is a proposal whose votes were cast in time and heard late. No rule can tell that from one that somebody has already acted on.

**No time before its proposal.** At first agreed time was raised towards the latest proposal's date by up to ten seconds, so a clock that was a year ahead led it by
ten every time. Now a date more than five seconds ahead moves nothing.

**A withdrawal encloses the proposal.** The ledger then refuses it on the spot and remembers nothing new. In a healthy fleet a withdrawal always lost, as the simulator showed by
never once granting one. It is for cuts, and there it goes first among what one winner orders.

**The two rules clashed.** A browser test failed once in five runs: a release was granted though it had been withdrawn during the stall. We guessed that it had been
carried alone. In fact one event held both, the release was within five seconds of the winner's old time, and the withdrawal, a second younger, was left for a later
winner. Simulated, with a proposal made as soon as the node said that it was cut off, that happened in 95 of 200 stalls. We first had the winner
leave the proposal too (ea927c8). But a long cut's backlog goes oldest first, a few to a round, so there the two seldom meet in one winner at all. Now a node that
holds a withdrawal neither carries nor offers what it withdraws, which cures both and leaves the judging alone. Only a withdrawal that would be granted does
this, or a liar could hold up anyone's proposal. One that had already gone into an event, or to the far side of the cut, can still win.

## What it costs

Forty real processes on geo, in `decisions-alone` with and without `--register`: test builds, one after the other on a busy machine, with 500 to 600 decisions in each run.

| Seed | Events spread by | p50, token / passkey | p99, token / passkey | kbit/s out |
|---|---|---|---|---|
| 1 | feeds | 2.7 / 2.7 s | 3.74 / 3.24 s | 108 / 116 |
| 2 | feeds | 2.7 / 2.8 s | 3.23 / 3.27 s | 109 / 116 |
| 3 | line sums | 2.5 / 2.5 s | 3.07 / 3.59 s | 95 / 113 |
| 4 | line sums | 2.5 / 2.5 s | 3.65 / 3.82 s | 102 / 114 |

The means of the p99 are 3.42 and 3.48 s, and runs differ by more than that. But both pairs on line sums are worse with passkeys, one by 17%, and two pairs can't
tell that from chance. At 480 real processes under full load (bb6666a), one run of 180 s each, the p99 was 3.95 s with tokens and 4.14 s with passkeys.

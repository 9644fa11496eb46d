# Sums and evidence

Two problems met here. Summing signatures on the way needs keys that can be added, and a fork must stay provable
when its two halves are welded into sums. And promise 5 says *any* equivocation, but a review found by reading that
two proposals under one origin, or two attestations at one height, cost their author nothing but its share of the pools.
It also found that 80 forkers among 480 real processes took 216 s to expel, one proposal for each.

The code is in aec4e9c and 9156cf4. Times are the best of twenty on one core of a busy machine
(`cargo bench -p tidewatch-fleet`), and fleets are simulated.

## The keys

We use `blst` with 48-byte signatures and 96-byte keys, since signatures travel in every round and keys hardly ever.

| | BLS | The simulator's stand-in |
|---|---|---|
| Sign | 0.13 ms | 0.8 µs |
| Add a term | 13 µs | 0.1 µs |
| Check 1, 480 or 1,000 signers of one content | 1.0, 1.2, 1.5 ms | 1, 7, 12 µs |
| Check 480 signers of 20 contents, and of 480 | 5.4 ms, 109 ms | 28 µs, 0.45 ms |
| Check a proof of possession | 0.9 ms | |

Contents cost, and signers hardly do. The stand-in multiplies integers, so errors cancel and members count twice
just as they do on the curve. One set of tests runs on both.

**A proof of possession was not enough.** It stops a key that cancels another's. But operators compare only the Ed25519
key by telephone, so whoever carried a card could have put a BLS key of their own on it, with a true proof, and had that
member's vote. So each key signs the other, for 64 bytes more in each member's entry.

**Keys that cancel broke a total.** Two colluders can prove possession of k and -k. Each one's signature holds alone,
but the library refuses their sum, whose key is zero. An honest relay would have been blamed for adding them. We leave
such a content out of the pairings.

## One sum is the evidence

We began from a proof of two sums for each forker. A row and a column share one member, so 159 forkers would take 159
pairs. We did not build that. Two sums that hold add up to one that holds, and it convicts everyone that it lists under two
contents. For 159 of 480 it is 11,604 bytes, and takes 77 ms to check. The succession that expels them all is 224 bytes.

That is six times the limit on a proposal, and we weighed three ways to carry it without building the first two.

| | |
|---|---|
| Many small proposals | A head carries 8 kB, and every head that expels ends an epoch. |
| A candidate puts it straight into its event | Sending it whole to 60 neighbours takes 3 s of the uplink, and a late event is not cited. |
| **One large note, which an event mentions** | Chosen. Four candidates in each round may carry one beyond their limit. |

A large note fits nobody's share, so it has another limit: past three, it must convict someone new. False evidence
costs 6 µs a byte to refute, so the ledger checks it once for each key that brings it, and never again.

A certificate is one sum too: 53 to about 113 bytes beside its checkpoint at 480, where 161 signatures took over 10 kB.

## What else convicts

**Proposals** are now signed as claims at their origin. An honest node draws a new start whenever it runs, and signing again
under a new key keeps the id, so neither an old disk nor a new key makes it sign two. The trouble is in getting the two
halves to meet. We compared a proposal with the pool and with recent entries, and a test with a cut still failed: the node
that returns jumps over the entry, and drops its half as spent. Now the archive keeps that half until the gap is filled.

**Attestations** did not say what they attested to, so a false one was only a bad signature. They now carry the
checkpoint's hash. **Words** convict nobody, since no two of them contradict each other.

We expected expulsion to retire the rule that a rival forfeits its author's share. Without that rule, four flooders among 13 got 562 to
573 proposals ordered before and after their expulsion, and the test allows 500. So it stays, and only the showing of rivals
to neighbours went. Flooders that signed no rivals got 504 to 558, which the shared rate allows them.

With 39 liars among 120 on geo, which restart as liars all at once, and the earlier way of spreading events:

| Liar | All expelled after | p99 of honest proposals |
|---|---|---|
| `fork` | 30 s | 16.3 s |
| `fork-attestation` | 14 s | 7.0 s |
| `fork-proposal`, two seeds | 29 and 30 s | 14.4 and 15.8 s |

Each is one run. Our first `fork-proposal` lied as soon as it had two links, and 18 of the 39 had been expelled after 20 s, and not all after 45.
We take it that one half often reached no honest node, since all were expelled once it waited until it was live, but we did not
trace them. A run at 480 did not finish in the time that we gave it.

## The batch equation

We had [written Ed25519's batch equation ourselves](where-the-cpu-goes.md), to keep keys unpacked. The library's is slower: 463 to 627 µs
for 31 signatures against 368 to 387, and 4.0 to 4.2 ms for 250 against 2.1 to 2.7, in three or more runs each. We pay that, and have no
curve arithmetic of our own left. Large batches no longer gain anything, so they went too. Ours was last in 9156cf4.

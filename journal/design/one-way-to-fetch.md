# One way to fetch

## The problem

Decisions had seven engines that asked and retried: for a neighbour's roster, a stranger's, a certificate, a ledger's pieces, its
entries, history, and overdue proposals. Each had its own timers, and among them were three kinds of grudge. Two faults lay
[between the ways to a roster](trust-only-moves-forward.md). None of them backed off when the link did.

## The rule

`mesh/src/fetch` replaces them (ab16fcb, a2541c6). We took the best of what each had learned.

| Question | The old answers | Now |
|---|---|---|
| When is an answer late? | After 2, 3, 8 or 10 s, or two round trips and a bit | After two round trips, one more for each class below the first, and the link's time for what was asked before it |
| Whom to ask next? | The least doubted, the idlest, or anyone | The one with the fewest misses and open requests together |
| What of a late peer? | Ask it again, or rest it 10 s | Nothing more of that class until it answers, or a doubling wait is over. Its late answer still counts |
| How much at once? | 1, 5 a peer, 16, or 8,192 | Two round trips of the class's share, and 16 kB a peer |

We thought of halving the window at each late answer, as TCP does, and did not build it: a third of the neighbours could then
keep the window shut by saying nothing. Resting the *peer* gives the same stability. If it is our own link that has faded, every
peer is late in turn, and so all rest. The module's tests hold it to that, behind a simulated link with a bottomless buffer: as the
link falls from 100% to 3% of what the fetcher believes, the count of requests never rises. With a third of the peers silent,
refusing or lying, 20 s of answers take under 26 s.

## What went wrong

All of these figures are simulated.

**Whole pieces drowned a thin link.** The old code asked for a piece of up to 16 kB in slices. We dropped slices, and a follower on
96 kbit/s then never got a 700 kB ledger: each burst overflowed its modem, every holder was late, and it began again on a newer
ledger four times in two minutes. We did not bring slices back. Pieces are now 2 to 4 kB (48c3795), and the story passes with its
bound unchanged. The price is a longer list of hashes, which must fit one message. That caps a ledger at about 20 MB, half of what it was.

**A guess at an answer's size set the pace.** History took 23% of the link where it was meant to take 37%, since the entries packed
better than we had guessed. The fetcher is now told what each answer weighed (d0f97a9).

**A change of timing showed an old fault.** Of two forkers, one was not expelled in its minute. The honest nodes had stayed quiet
because the *other* forker's node had already proposed it. That one was expelled first, its proposal was refused, and their next
turn was 40 to 120 s away. They now take turns afresh at each new roster (587a11b).

## What went with it

- A peer that holds part of a stretch of history now sends that part. Before, the asker halved its question at each refusal.
- History no longer measures other traffic, or spares thin peers. The link's owner gives it the last place, at both ends.
- Nothing is decoded again to see whether a neighbour on an old roster may have it. `Post::send` asks before it encodes.
- Overdue proposals are offered to six neighbours at a time, in rotation, since the grid gives a node fifty (1754d20).

Rounds that lag are [now fetched this way](behind-in-bad-weather.md). Holes in live rounds are not. A want for them names a set that any answer may fill in part, and `gossip/repair.rs` has its own rule.

## The archive's thread

Serving history, scrubbing, and every client's page and proof ran SQLite on the thread that votes. The archive now has its own,
and the node only posts it tasks. The one hard case was the idempotency key, which must be looked up before a proposal is signed.

- *Keep every key in memory.* They are kept for ever, so that has no bound.
- *Look it up first, and then call the node.* A first request could be saved between the two, and the repeat would be signed again.
- *Let the archive's thread make the call*, through the same queue as its reports. The node holds a key until it is told that the
  archive has it, and that report can't overtake a call that missed the key. We built this one.

We did not measure what the thread saves a vote. It removes a way for a slow disk or a busy client to delay one.

# The journal

Each entry takes one problem: what we tried, what we measured, what we chose, and where we guessed wrong.
An entry's figures are from the commit that it names, and its words and file names may be of that time too.
[docs/](../docs/architecture.md) describes the system as it is now. Start with [the protocol](the-protocol.md), and then
[sums along a grid](sums-along-a-grid.md).

A *superseded* entry is about a design that we have since replaced. It is kept for what it taught us.

## Ordering

- [The protocol: a layered DAG, and one head a round](the-protocol.md). *Partly superseded.* The voting rule stands. How events and attestations travel is now [sums along a grid](sums-along-a-grid.md).
- [Likely heads carry the proposals](candidates-carry-the-proposals.md). *Partly superseded.* Most proposals now go as [bids](bids.md).
- [Bids: an author has its own event elected](bids.md)
- [Sums along a grid](sums-along-a-grid.md)
- [Singles: two stock signatures, and why they lost](singles.md)
- [What keeps a round rough](what-keeps-a-round-rough.md)
- [Sums against half-aggregated Ed25519](against-half-aggregation.md)
- [Against `aleph-bft`](against-aleph-bft.md)
- [How long to wait, and for how many](how-long-to-wait.md). *Superseded* by [sums along a grid](sums-along-a-grid.md).
- [Using a round's slack, and ending it well](using-the-slack.md). *Superseded* by [bids](bids.md).
- [Streams, two feeds, and deciding every slot](three-designs-that-lost.md). *Superseded* by [sums along a grid](sums-along-a-grid.md).
- [Mending the round that a cut tears](mending-the-torn-round.md). *Superseded* by [sums along a grid](sums-along-a-grid.md).

## The ledger

- [Judging each proposal once, in bounded memory](judging-each-proposal-once.md)
- [One verdict, and nothing unverified](one-verdict.md)
- [Second halves, old keys and short deadlines](second-halves.md)
- [Ten minutes for an old key](ten-minutes-for-an-old-key.md)
- [Locks that belong to people](locks-that-belong-to-people.md)
- [Who checks a passkey](who-checks-a-passkey.md)
- [Tests that could not fail](tests-that-could-not-fail.md)
- [Stewards approve every change of roster](stewards-approve-every-change.md)
- [The roster before all else](the-roster-before-all-else.md)
- [What `live` means, at its two edges](what-live-means.md)

## The mesh

- [Each author's traffic takes a tree that distance vectors choose](feeds-by-distance-vector.md). *Partly superseded.* Telemetry still takes these trees. Events take [sums along a grid](sums-along-a-grid.md).
- [Measuring the link](measuring-the-link.md)
- [Rounds on a faded link](rounds-on-a-faded-link.md)
- [QUIC on the node's own tick](quic-on-the-nodes-own-tick.md). *Partly superseded.* For congestion, see [measuring the link](measuring-the-link.md).
- [Two hops by design](two-hops-by-design.md). *Superseded* by [sums along a grid](sums-along-a-grid.md).
- [Losing packets, and losing a third of the fleet](losing-packets-and-neighbours.md). *Superseded* by [sums along a grid](sums-along-a-grid.md).

## Coming back

- [One way to fetch](one-way-to-fetch.md)
- [Behind in bad weather](behind-in-bad-weather.md)
- [Trust only moves forward](trust-only-moves-forward.md)
- [Back in ten seconds, nearly](back-in-ten-seconds.md)
- [Three days dark](three-days-dark.md)
- [Coming back without a stir](coming-back-without-a-stir.md). *Partly superseded.* For the return as it now is, see [back in ten seconds](back-in-ten-seconds.md).
- [Filling the gap in the order](filling-the-gap-in-the-order.md). *Partly superseded.* For whom to ask and how fast, see [one way to fetch](one-way-to-fetch.md).
- [A thin link follows by certificates](following-by-certificates.md). *Partly superseded.* For which links follow, see [delivery](../docs/delivery.md#stepping-back).
- [Whose turn it is](whose-turn-it-is.md). *Partly superseded.* For how turns are now taken, see [a cursor, and no queue](a-cursor-and-no-queue.md).
- [A return at a thousand](a-return-at-a-thousand.md). *Superseded* by [sums along a grid](sums-along-a-grid.md) and [one way to fetch](one-way-to-fetch.md).
- [A ceiling on the downlink](a-ceiling-on-the-downlink.md). *Superseded* by [measuring the link](measuring-the-link.md).

## Observed state

- [Every signature is a snapshot](every-signature-is-a-snapshot.md)
- [A mark has a rank](a-mark-has-a-rank.md)
- [Send only the keys that changed](send-only-the-keys-that-changed.md). *Partly superseded.* Patches stand. Deputies gave way to [a cursor, and no queue](a-cursor-and-no-queue.md).
- [A cursor, and no queue](a-cursor-and-no-queue.md)
- [Telemetry on its own thread](telemetry-on-its-own-thread.md)
- [History is the log, set aside](history-is-the-log-set-aside.md)
- [One say for a retired key](one-say-for-a-retired-key.md)
- [A stream belongs to a key](a-stream-belongs-to-a-key.md)
- [Sets that do not age](sets-that-do-not-age.md)
- [Readings and trends](readings-and-trends.md)
- [Push what is fresh, pull the rest](push-what-is-fresh-pull-the-rest.md). *Superseded* by [a cursor, and no queue](a-cursor-and-no-queue.md).
- [Fresh on a full uplink](fresh-on-a-full-uplink.md). *Superseded* by [a cursor, and no queue](a-cursor-and-no-queue.md).

## Liars

- [What the liars broke](liars.md). *Partly superseded.* Its figures, and its defences of how events spread, are from before [sums along a grid](sums-along-a-grid.md).
- [Sums and evidence](sums-and-evidence.md)
- [Many forkers at once](many-forkers-at-once.md)
- [Relays that forge](relays-that-forge.md)
- [A share for each author](a-share-for-each-author.md)
- [A liar wastes only its turn](a-liar-wastes-only-its-turn.md). *Partly superseded.* Its records of peers became [one way to fetch](one-way-to-fetch.md).

## The program

- [A plain log for decisions, and SQLite for the archive](a-plain-log-and-sqlite.md)
- [An API that keeps no copies](an-api-that-keeps-no-copies.md)
- [Three versions](three-versions.md)
- [No more than it leaves](no-more-than-it-leaves.md)
- [A console whose trust runs out by itself](a-console-whose-trust-runs-out.md)
- [Checking a permit on a phone](checking-a-permit-on-a-phone.md)
- [An MQTT bridge that keeps no queue](a-bridge-that-keeps-no-queue.md)
- [What a plant is told, and what it may say](what-a-plant-is-told.md)
- [Cutting the demo's links without root](cutting-the-demo-without-root.md)
- [What the allocator, the compiler and the tick save](what-the-build-saves.md)
- [Where a node's CPU goes](where-the-cpu-goes.md). *Partly superseded.* Its batch equation went with [sums and evidence](sums-and-evidence.md#the-batch-equation).
- [Time to fill a packet](time-to-fill-a-packet.md). *Superseded* by [sums along a grid](sums-along-a-grid.md).

## Checking

- [Model-checking a rule that spans a dozen rounds](checking-the-rule.md)
- [A simulator that steps in windows, and what it found](a-simulator-that-steps-in-windows.md)
- [Why the seeds did not settle](why-the-seeds-did-not-settle.md)
- [A backlog light enough to push](a-backlog-light-enough-to-push.md)
- [Why 248,000 seeds and twenty liars missed them, and a search that does better](why-the-seeds-missed-them.md)
- [A coalition that walks out](a-coalition-that-walks-out.md)
- [Checking from outside](checking-from-outside.md)
- [Fuzzing past the signatures](fuzzing-past-the-signatures.md)
- [Following the operator's guide, word for word](following-the-guide.md)

## Measuring

- [The baseline](baseline.md)
- [Satellite links without netem](link-emulator.md)
- [One link model, with weather](one-link-model-with-weather.md)
- [Judging a fleet from outside](lab-checker.md)
- [Three things that the lab measured wrongly](measuring-the-targets.md)
- [The figures before sums](figures-before-sums.md). *Superseded* by [the current figures](../docs/performance.md).

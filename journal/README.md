# The journal

Each entry takes one problem: what we tried, what we measured, what we chose, and where we guessed wrong.
An entry's figures are from the commit that it names, and its words and file names may be of that time too.
[docs/](../docs/design/architecture.md) describes the system as it is now, and [the bugs](bugs/README.md) have a page of their own.

## Ten decisions

Read these entries first.

| Entry | What it decides | Status |
|---|---|---|
| [The rule of lists, in code and under attack](design/the-rule-of-lists.md) | How nodes derive votes and one order from the shared history. | In force. The rule is in `crates/order`. |
| [Bids: an author has its own event elected](design/bids.md) | An author has its own event elected, which saves one crossing of the fleet. | In force. |
| [Sums along a grid](design/sums-along-a-grid.md) | Signatures are aggregated along the rows and columns of a grid, so traffic grows with the root of the fleet's size. | In force. The rule of lists has replaced its way of citing parents. |
| [The slow path](design/the-slow-path.md) | Routing sets the order in which neighbours are asked, and every neighbour is asked eventually. | In force. |
| [Measuring the link](design/measuring-the-link.md) | A node measures its link, and is not told its rate. | In force. |
| [One verdict on the disk](design/one-verdict-on-the-disk.md) | Each start decides once whether the disk is the same, old or lost. | In force. |
| [Observed state records facts, and rewrites nothing](design/observed-state-records-facts.md) | Authors sign what they know, and one function reads the values from that. | In force. |
| [Safe has one gate](design/safe-has-one-gate.md) | A turbine is safe only on a word or a proving for this lockout, while every bridge is listening. | In force from rules 8. It narrows [safe needs a watch](design/safe-needs-a-watch.md). |
| [Voters follow no step of their clocks](design/a-steady-clock.md) | Agreed time follows no step of a voter's clock. | In force. [The time after a reboot](design/time-after-a-reboot.md) adds what a reboot does. |
| [Three versions](design/three-versions.md) | The wire, the disk and the rules have separate versions, so a fleet upgrades node by node. | In force. |

The sections below list every entry by subject. A *superseded* entry is about a design that we have since replaced. It is kept for what it taught us.

## Ordering

- [The protocol: a layered DAG, and one head a round](design/the-protocol.md). *Partly superseded.* The voting rule stands. How events and attestations travel is now [sums along a grid](design/sums-along-a-grid.md).
- [Likely heads carry the proposals](design/candidates-carry-the-proposals.md). *Partly superseded.* Most proposals now go as [bids](design/bids.md).
- [Bids: an author has its own event elected](design/bids.md)
- [Sums along a grid](design/sums-along-a-grid.md)
- [A slow path under all short cuts](design/the-slow-path.md)
- [Singles: two stock signatures, and why they lost](design/singles.md)
- [Stops go first](design/stops-go-first.md)
- [Expiry across a stall](design/expiry-across-a-stall.md)
- [Cargo in a storm](design/cargo-in-a-storm.md)
- [What keeps a round rough](design/what-keeps-a-round-rough.md)
- [Sums against half-aggregated Ed25519](design/against-half-aggregation.md)
- [Against `aleph-bft`](design/against-aleph-bft.md)
- [How long to wait, and for how many](design/how-long-to-wait.md). *Superseded* by [sums along a grid](design/sums-along-a-grid.md).
- [Using a round's slack, and ending it well](design/using-the-slack.md). *Superseded* by [bids](design/bids.md).
- [Streams, two feeds, and deciding every slot](design/three-designs-that-lost.md). *Superseded* by [sums along a grid](design/sums-along-a-grid.md).
- [Mending the round that a cut tears](design/mending-the-torn-round.md). *Superseded* by [sums along a grid](design/sums-along-a-grid.md).
- [The rounds behind one face](design/the-rounds-behind-one-face.md)
- [The rule of lists, read by someone who did not write it](design/the-rule-of-lists-under-review.md)
- [The rule of lists, in code and under attack](design/the-rule-of-lists.md)
- [The rounds of lists on 480 real processes: stop or go](design/lists-stop-or-go.md)
- [Forks under the rule of lists](design/forks-under-lists.md)
- [Liars under the rounds of lists](design/liars-under-lists.md)
- [Searching the rounds of lists](design/searching-the-rounds-of-lists.md)
- [The node on the rule of lists: epochs, freshness and clearance](design/the-node-on-lists.md)
- [What a member signs, and when](design/what-a-member-signs-and-when.md)
- [What a round takes above its two hops](design/lines-on-trust.md)
- [A round, hop by hop, and six cures for slow ones that we did not keep](design/a-round-hop-by-hop.md)
- [One check of sums in a round](design/one-check-a-round.md)
- [What a calm round can spare](design/what-a-calm-round-can-spare.md)
- [The slow first rounds](design/the-slow-first-rounds.md)
- [The start of a cut](design/the-start-of-a-cut.md)
- [Forkers on a short processor](design/forkers-on-a-short-processor.md)
- [Plain reads share a resting round](design/reads-share-a-round.md)

## The ledger

- [A manual report is no plant](design/a-manual-report-is-no-plant.md)
- [Countersigning at any node](design/countersigning-at-any-node.md)
- [One worksite](design/one-worksite.md)
- [Closing the known issues by kind](design/closing-by-kind.md)
- [One bar for each turbine](design/one-bar-for-each-turbine.md)
- [Safe needs a watch](design/safe-needs-a-watch.md). *Partly superseded* by [safe has one gate](design/safe-has-one-gate.md).
- [Signs reach every node](design/signs-reach-every-node.md)
- [One door for NOT isolated](design/one-door-for-not-isolated.md). *Partly superseded* by [any member's NOT isolated counts, and it goes by name](design/any-members-not-isolated-counts.md).
- [Judging each proposal once, in bounded memory](design/judging-each-proposal-once.md)
- [One verdict, and nothing unverified](design/one-verdict.md)
- [Second halves, old keys and short deadlines](design/second-halves.md)
- [Ten minutes for an old key](design/ten-minutes-for-an-old-key.md)
- [Locks that belong to people](design/locks-that-belong-to-people.md)
- [Who checks a passkey](design/who-checks-a-passkey.md)
- [Tests that could not fail](design/tests-that-could-not-fail.md)
- [Stewards approve every change of roster](design/stewards-approve-every-change.md)
- [The roster before all else](design/the-roster-before-all-else.md)
- [What `live` means, at its two edges](design/what-live-means.md)
- [A winner is judged by the time that its voters had reached](design/judged-by-the-voters-time.md)
- [Voters that do not know the time say so](design/voters-that-do-not-know-the-time.md)
- [Voters follow no step of their clocks](design/a-steady-clock.md)
- [People speak for a turbine](design/people-speak-for-a-turbine.md)
- [Setting the time](design/setting-the-time.md)
- [Silence is unknown](design/silence-is-unknown.md)
- [A median stands only if known clocks bear it out](design/a-median-that-known-clocks-bear-out.md)
- [Signs date the list of sessions](design/signs-date-the-list-of-sessions.md)
- [How the example client signs](design/an-example-that-signs.md)
- [A change names what it replaces](design/a-change-names-what-it-replaces.md)
- [One key, one grant](design/one-key-one-grant.md)
- [An annex for rules 7](design/an-annex-for-rules-7.md)
- [A crew's record, by its grants](design/a-crews-record-by-its-grants.md)
- [Safe has one gate](design/safe-has-one-gate.md)
- [Any member's NOT isolated counts, and it goes by name](design/any-members-not-isolated-counts.md)
- [The time after a reboot](design/time-after-a-reboot.md)
- [The whole wait, from the first request to a permit](design/the-whole-wait.md)
- [The rules of stop-work and group isolation](design/the-rules-of-stops-and-groups.md)
- [Stops of work and groups, as people meet them](design/stops-and-groups-for-users.md)
- [The register as a sheet](design/the-register-as-a-sheet.md)

## The mesh

- [Each author's traffic takes a tree that distance vectors choose](design/feeds-by-distance-vector.md). *Partly superseded.* Telemetry still takes these trees. Events take [sums along a grid](design/sums-along-a-grid.md).
- [Measuring the link](design/measuring-the-link.md)
- [Ahead of the modem's queue](design/ahead-of-the-modems-queue.md)
- [Fewer packets, and no scan in a turn](design/fewer-packets-and-scans.md)
- [What packets carry, and the ticks that a resting node skips](design/dozing-between-rounds.md)
- [Rounds on a faded link](design/rounds-on-a-faded-link.md)
- [QUIC on the node's own tick](design/quic-on-the-nodes-own-tick.md). *Partly superseded.* For congestion, see [measuring the link](design/measuring-the-link.md).
- [Two hops by design](design/two-hops-by-design.md). *Superseded* by [sums along a grid](design/sums-along-a-grid.md).
- [Losing packets, and losing a third of the fleet](design/losing-packets-and-neighbours.md). *Superseded* by [sums along a grid](design/sums-along-a-grid.md).
- [Any member carries](design/any-member-carries.md)
- [Paths belong to the member](design/paths-belong-to-the-member.md)
- [Paths at size: the seeds, the eight scenarios, and a gentler outage that was taken out](design/paths-at-size.md)
- [Runs and misses before 0.2.0](design/runs-and-misses-before-0.2.0.md)
- [What if these members go dark](design/what-if-members-go-dark.md)
- [Keys and dials on any graph](design/keys-and-dials-on-any-graph.md)
- [Dialing from a fresh port](design/dialing-from-a-fresh-port.md)

## Coming back

- [One verdict on the disk](design/one-verdict-on-the-disk.md)
- [One way to fetch](design/one-way-to-fetch.md)
- [Behind in bad weather](design/behind-in-bad-weather.md)
- [Trust only moves forward](design/trust-only-moves-forward.md)
- [A third comes back](design/a-third-comes-back.md)
- [Returns with no slack, and one token bucket](design/returns-with-no-slack.md)
- [Back in ten seconds, nearly](design/back-in-ten-seconds.md)
- [Three days dark](design/three-days-dark.md)
- [Coming back without a stir](design/coming-back-without-a-stir.md). *Partly superseded.* For the return as it now is, see [back in ten seconds](design/back-in-ten-seconds.md).
- [Filling the gap in the order](design/filling-the-gap-in-the-order.md). *Partly superseded.* For whom to ask and how fast, see [one way to fetch](design/one-way-to-fetch.md).
- [A thin link follows by certificates](design/following-by-certificates.md). *Partly superseded.* For which links follow, see [delivery](../docs/design/delivery.md#stepping-back).
- [Whose turn it is](design/whose-turn-it-is.md). *Partly superseded.* For how turns are now taken, see [a cursor, and no queue](design/a-cursor-and-no-queue.md).
- [A return at a thousand](design/a-return-at-a-thousand.md). *Superseded* by [sums along a grid](design/sums-along-a-grid.md) and [one way to fetch](design/one-way-to-fetch.md).
- [A ceiling on the downlink](design/a-ceiling-on-the-downlink.md). *Superseded* by [measuring the link](design/measuring-the-link.md).
- [A node on a lost disk takes no proposal](design/a-lost-disk-waits.md)
- [A host for a thin link, and for a node that comes back](design/a-host-for-a-thin-link.md). *Partly superseded* by [a third comes back](design/a-third-comes-back.md).
- [The lives of a folder](design/the-lives-of-a-folder.md)
- [A snapshot in a stall](design/a-snapshot-in-a-stall.md)

## Observed state

- [Kept before it is shown, and ended only as far as it is known](design/kept-before-it-is-shown.md)
- [Every signature is a snapshot](design/every-signature-is-a-snapshot.md)
- [A mark has a rank](design/a-mark-has-a-rank.md). *Superseded* by [entries](design/observed-state-records-facts.md).
- [Send only the keys that changed](design/send-only-the-keys-that-changed.md). *Partly superseded.* Patches stand. Deputies gave way to [a cursor, and no queue](design/a-cursor-and-no-queue.md).
- [A cursor, and no queue](design/a-cursor-and-no-queue.md)
- [Telemetry on its own thread](design/telemetry-on-its-own-thread.md)
- [History is the log, set aside](design/history-is-the-log-set-aside.md)
- [One say for a retired key](design/one-say-for-a-retired-key.md)
- [A stream belongs to a key](design/a-stream-belongs-to-a-key.md)
- [Sets that do not age](design/sets-that-do-not-age.md)
- [Readings and trends](design/readings-and-trends.md)
- [Push what is fresh, pull the rest](design/push-what-is-fresh-pull-the-rest.md). *Superseded* by [a cursor, and no queue](design/a-cursor-and-no-queue.md).
- [Fresh on a full uplink](design/fresh-on-a-full-uplink.md). *Superseded* by [a cursor, and no queue](design/a-cursor-and-no-queue.md).
- [An oracle for observed state](design/an-oracle-for-observed-state.md)
- [Observed state records facts, and rewrites nothing](design/observed-state-records-facts.md)
- [Old snapshots stay as they are](design/old-snapshots-stay-as-they-are.md)
- [A shared register lends its rate](design/a-busy-register-lends-its-rate.md)
- [A crowd outranks by date](design/a-crowd-outranks-by-date.md)
- [What release 0.3.0 would misread](design/what-0.3.0-would-misread.md)
- [The upgrade to 0.4.0](design/the-upgrade-to-0.4.0.md)
- [Take only what you need](design/take-only-what-you-need.md)
- [History has an index by author, and is skimmed for the key](design/an-index-by-author.md)
- [Bulletins in fewer bytes](design/bulletins-in-fewer-bytes.md)
- [What telemetry costs a processor](design/what-telemetry-costs-a-processor.md)
- [Merging telemetry for less](design/merging-for-less.md)
- [A longer backlog](design/a-longer-backlog.md)
- [What grows with a node's age](design/what-grows-with-age.md)
- [A save waits for no merge](design/a-save-waits-for-no-merge.md)
- [A write costs what it touches](design/a-write-costs-what-it-touches.md)
- [An unbroken, dated chain](design/an-unbroken-dated-chain.md)
- [A value's standing, and a history's coverage](design/standing-and-coverage.md)
- [What goes for room comes back](design/what-goes-for-room-comes-back.md). *Partly superseded* by [a keeper refuses, and never deletes for room](design/a-keeper-refuses.md).
- [Ask the author](design/ask-the-author.md)
- [One function for every read](design/one-function-for-every-read.md)
- [Passing on an orphaned alarm](design/passing-on-an-orphaned-alarm.md)
- [A value whose author is behind](design/a-value-whose-author-is-behind.md)
- [History guesses no coverage](design/history-guesses-no-coverage.md)
- [A keeper refuses, and never deletes for room](design/a-keeper-refuses.md)
- [Floors and lost receipts: two bounds that gave a wrong value with no doubt](design/floors-and-lost-receipts.md)
- [Doubt where no fix exists](design/doubt-where-no-fix-exists.md)

## Liars

- [What the liars broke](design/liars.md). *Partly superseded.* Its figures, and its defences of how events spread, are from before [sums along a grid](design/sums-along-a-grid.md).
- [Sums and evidence](design/sums-and-evidence.md)
- [Many forkers at once](design/many-forkers-at-once.md)
- [Relays that forge](design/relays-that-forge.md)
- [A share for each author](design/a-share-for-each-author.md)
- [A liar wastes only its turn](design/a-liar-wastes-only-its-turn.md). *Partly superseded.* Its records of peers became [one way to fetch](design/one-way-to-fetch.md).
- [Bounding the fork bomb](design/bounding-the-fork-bomb.md)
- [What a liar's beat costs](design/what-a-liars-beat-costs.md)
- [Liars who shun in packs, and two sums for each line](design/liars-who-shun-in-packs.md)
- [What forks cost, and what looking for them costs](design/what-forks-cost.md)
- [A third that fork, and a third that mingle](design/a-third-that-fork.md)

## The program

- [What a bridge owes](design/what-a-bridge-owes.md)
- [A blank takes nothing away](design/a-blank-takes-nothing-away.md)
- [What the console may say](design/what-the-console-may-say.md)
- [A muster that no clock can fool](design/muster.md), and [the muster by what was seen](design/the-muster-by-what-was-seen.md), which replaced its dates
- [A control room's screen](design/a-control-rooms-screen.md)
- [The fleet from shore](design/the-fleet-from-shore.md)
- [A newcomer's trial of a working day](design/a-newcomers-trial.md)
- [A plain log for decisions, and SQLite for the archive](design/a-plain-log-and-sqlite.md)
- [An API that keeps no copies](design/an-api-that-keeps-no-copies.md)
- [Three versions](design/three-versions.md)
- [No more than it leaves](design/no-more-than-it-leaves.md)
- [A console whose trust runs out by itself](design/a-console-whose-trust-runs-out.md)
- [Checking a permit on a phone](design/checking-a-permit-on-a-phone.md)
- [An MQTT bridge that keeps no queue](design/a-bridge-that-keeps-no-queue.md)
- [What a plant is told, and what it may say](design/what-a-plant-is-told.md). *Partly superseded* by [a plant says an exact `true`, or it has said `false`](design/a-plant-says-an-exact-true.md).
- [Cutting the demo's links without root](design/cutting-the-demo-without-root.md)
- [What the allocator, the compiler and the tick save](design/what-the-build-saves.md)
- [Where a node's CPU goes](design/where-the-cpu-goes.md). *Partly superseded.* Its batch equation went with [sums and evidence](design/sums-and-evidence.md#the-batch-equation).
- [Time to fill a packet](design/time-to-fill-a-packet.md). *Superseded* by [sums along a grid](design/sums-along-a-grid.md).
- [A page that signs what it shows](design/a-page-that-signs-what-it-shows.md)
- [A stepping stone](design/a-stepping-stone.md)
- [Both upgrades to 0.3.0](design/both-upgrades-to-0.3.0.md)
- [A bridge says what it hears, and takes nothing back](design/what-a-bridge-vouches-for.md)
- [What wears the flash](design/what-wears-the-flash.md)
- [A short manual](design/a-short-manual.md)
- [An engineer follows the manual](design/an-engineer-follows-the-manual.md)
- [The field's words](design/the-fields-words.md)
- [A plant says an exact `true`, or it has said `false`](design/a-plant-says-an-exact-true.md)
- [When an OPC UA server's `true` counts](design/an-opc-ua-server-names-its-turbine.md)
- [What an OPC UA bridge cannot check](design/what-an-opc-ua-bridge-cannot-check.md)
- [Retained copies, Sparkplug aliases and untimed readings](design/what-a-bridge-no-longer-guesses.md)
- [Footers, and files as people type them](design/footers-and-typed-files.md)
- [Paging on short alarms, and saying when alarms may be missing](design/paging-on-short-alarms.md)
- [Alarms reach a person](design/alarms-reach-a-person.md). Its matching by dates is *superseded* by the next entry.
- [Alarms come from the order](design/alarms-come-from-the-order.md)
- [The notifier delivers, or someone learns that it does not](design/the-notifier-delivers-or-says-so.md)

## Checking

- [An oracle for "safe to board"](design/an-oracle-for-boarding.md)
- [Model-checking a rule that spans a dozen rounds](design/checking-the-rule.md)
- [A simulator that steps in windows, and what it found](design/a-simulator-that-steps-in-windows.md)
- [Why the seeds did not settle](design/why-the-seeds-did-not-settle.md)
- [A backlog light enough to push](design/a-backlog-light-enough-to-push.md)
- [Why 248,000 seeds and twenty liars missed them, and a search that does better](design/why-the-seeds-missed-them.md)
- [A coalition that walks out](design/a-coalition-that-walks-out.md)
- [Checking from outside](design/checking-from-outside.md)
- [Fuzzing past the signatures](design/fuzzing-past-the-signatures.md)
- [Following the operator's guide, word for word](design/following-the-guide.md)
- [CI, side by side](design/ci-side-by-side.md)
- [The promises of 0.2.0](design/the-promises-of-0.2.0.md)
- [The promises of 0.3.0](design/the-promises-of-0.3.0.md)
- [The promises of 0.4.0](design/the-promises-of-0.4.0.md)
- [The promises of 0.4.0, checked again](design/the-promises-of-0.4.0-again.md)
- [A second reading of the tests that 0.5.0 changed](design/changed-tests-of-0.5.0.md)
- [Which limits are limits](design/which-limits-are-limits.md)

## Measuring

- [Where the time goes](design/where-the-time-goes.md)
- [In turn with 0.3.0](design/in-turn-with-0.3.0.md)
- [The figures of 0.4.0, and where its time goes](design/the-figures-of-0.4.0.md)
- [Figures from before 0.4.0](design/figures-before-0.4.0.md)
- [No hangover](design/no-hangover.md)
- [Real weather at 480](design/real-weather-at-480.md)
- [Did forkers ever make two orders?](design/forkers-and-one-order.md)
- [The baseline](design/baseline.md)
- [Satellite links without netem](design/link-emulator.md)
- [One link model, with weather](design/one-link-model-with-weather.md)
- [Judging a fleet from outside](design/lab-checker.md)
- [Three things that the lab measured wrongly](design/measuring-the-targets.md)
- [The figures before sums](design/figures-before-sums.md). *Superseded* by [the current figures](../docs/performance.md).
- [What the fixes of 0.1.0 cost](design/what-the-fixes-of-0.1.0-cost.md)
- [What the fixes of 0.2.0's bugs cost](design/what-the-fixes-of-0.2.0-cost.md)
- [0.2.0 beside 0.1.0, at 480](design/0.2.0-beside-0.1.0.md)
- [A price on computing](design/a-price-on-computing.md)
- [The figures of the old rounds](design/figures-of-the-old-rounds.md)
- [The rounds of lists on 480 real processes: every run](design/lists-at-480.md)
- [Beyond one machine: a power cut, 2,000 nodes, and 480 with processor to spare](design/beyond-one-machine.md)
- [Power cuts of 0.4.0](design/power-cuts-of-0.4.0.md)
- [Two thousand: what grew with the roster, and how a fade collapsed it](design/two-thousand.md)
- [A fade among 2,000: totals of totals, false forgeries and false loners](design/a-fade-among-two-thousand.md)
- [In turn with earlier releases](design/in-turn-with-earlier-releases.md)

# The journal

Each entry takes one problem: what we tried, what we measured, what we chose, and where we guessed wrong.
An entry's figures are from the commit that it names, and its words and file names may be of that time too.
[docs/](../docs/architecture.md) describes the system as it is now. Start with [the protocol](design/the-protocol.md), and then
[sums along a grid](design/sums-along-a-grid.md).

A *superseded* entry is about a design that we have since replaced. It is kept for what it taught us.

## Ordering

- [The protocol: a layered DAG, and one head a round](design/the-protocol.md). *Partly superseded.* The voting rule stands. How events and attestations travel is now [sums along a grid](design/sums-along-a-grid.md).
- [Likely heads carry the proposals](design/candidates-carry-the-proposals.md). *Partly superseded.* Most proposals now go as [bids](design/bids.md).
- [Bids: an author has its own event elected](design/bids.md)
- [Sums along a grid](design/sums-along-a-grid.md)
- [A slow path under all short cuts](design/the-slow-path.md)
- [Singles: two stock signatures, and why they lost](design/singles.md)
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

## The ledger

- [One bar for each turbine](design/one-bar-for-each-turbine.md)
- [Safe needs a watch](design/safe-needs-a-watch.md)
- [Signs reach every node](design/signs-reach-every-node.md)
- [One door for NOT isolated](design/one-door-for-not-isolated.md)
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
- [A crew's record, by its grants](design/a-crews-record-by-its-grants.md)

## The mesh

- [Each author's traffic takes a tree that distance vectors choose](design/feeds-by-distance-vector.md). *Partly superseded.* Telemetry still takes these trees. Events take [sums along a grid](design/sums-along-a-grid.md).
- [Measuring the link](design/measuring-the-link.md)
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

## Coming back

- [One verdict on the disk](design/one-verdict-on-the-disk.md)
- [One way to fetch](design/one-way-to-fetch.md)
- [Behind in bad weather](design/behind-in-bad-weather.md)
- [Trust only moves forward](design/trust-only-moves-forward.md)
- [Back in ten seconds, nearly](design/back-in-ten-seconds.md)
- [Three days dark](design/three-days-dark.md)
- [Coming back without a stir](design/coming-back-without-a-stir.md). *Partly superseded.* For the return as it now is, see [back in ten seconds](design/back-in-ten-seconds.md).
- [Filling the gap in the order](design/filling-the-gap-in-the-order.md). *Partly superseded.* For whom to ask and how fast, see [one way to fetch](design/one-way-to-fetch.md).
- [A thin link follows by certificates](design/following-by-certificates.md). *Partly superseded.* For which links follow, see [delivery](../docs/delivery.md#stepping-back).
- [Whose turn it is](design/whose-turn-it-is.md). *Partly superseded.* For how turns are now taken, see [a cursor, and no queue](design/a-cursor-and-no-queue.md).
- [A return at a thousand](design/a-return-at-a-thousand.md). *Superseded* by [sums along a grid](design/sums-along-a-grid.md) and [one way to fetch](design/one-way-to-fetch.md).
- [A ceiling on the downlink](design/a-ceiling-on-the-downlink.md). *Superseded* by [measuring the link](design/measuring-the-link.md).
- [A node on a lost disk takes no proposal](design/a-lost-disk-waits.md)
- [A host for a thin link, and for a node that comes back](design/a-host-for-a-thin-link.md)
- [The lives of a folder](design/the-lives-of-a-folder.md)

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
- [Take only what you need](design/take-only-what-you-need.md)
- [History has an index by author, and is skimmed for the key](design/an-index-by-author.md)
- [Bulletins in fewer bytes](design/bulletins-in-fewer-bytes.md)
- [What telemetry costs a processor](design/what-telemetry-costs-a-processor.md)
- [A write costs what it touches](design/a-write-costs-what-it-touches.md)
- [An unbroken, dated chain](design/an-unbroken-dated-chain.md)
- [A value's standing, and a history's coverage](design/standing-and-coverage.md)
- [What goes for room comes back](design/what-goes-for-room-comes-back.md)

## Liars

- [What the liars broke](design/liars.md). *Partly superseded.* Its figures, and its defences of how events spread, are from before [sums along a grid](design/sums-along-a-grid.md).
- [Sums and evidence](design/sums-and-evidence.md)
- [Many forkers at once](design/many-forkers-at-once.md)
- [Relays that forge](design/relays-that-forge.md)
- [A share for each author](design/a-share-for-each-author.md)
- [A liar wastes only its turn](design/a-liar-wastes-only-its-turn.md). *Partly superseded.* Its records of peers became [one way to fetch](design/one-way-to-fetch.md).
- [Bounding the fork bomb](design/bounding-the-fork-bomb.md)
- [What a liar's beat costs](design/what-a-liars-beat-costs.md)
- [What forks cost, and what looking for them costs](design/what-forks-cost.md)
- [A third that fork, and a third that mingle](design/a-third-that-fork.md)

## The program

- [What a bridge owes](design/what-a-bridge-owes.md)
- [A blank takes nothing away](design/a-blank-takes-nothing-away.md)
- [What the console may say](design/what-the-console-may-say.md)
- [A plain log for decisions, and SQLite for the archive](design/a-plain-log-and-sqlite.md)
- [An API that keeps no copies](design/an-api-that-keeps-no-copies.md)
- [Three versions](design/three-versions.md)
- [No more than it leaves](design/no-more-than-it-leaves.md)
- [A console whose trust runs out by itself](design/a-console-whose-trust-runs-out.md)
- [Checking a permit on a phone](design/checking-a-permit-on-a-phone.md)
- [An MQTT bridge that keeps no queue](design/a-bridge-that-keeps-no-queue.md)
- [What a plant is told, and what it may say](design/what-a-plant-is-told.md)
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
- [Which limits are limits](design/which-limits-are-limits.md)

## Measuring

- [The baseline](design/baseline.md)
- [Satellite links without netem](design/link-emulator.md)
- [One link model, with weather](design/one-link-model-with-weather.md)
- [Judging a fleet from outside](design/lab-checker.md)
- [Three things that the lab measured wrongly](design/measuring-the-targets.md)
- [The figures before sums](design/figures-before-sums.md). *Superseded* by [the current figures](../docs/performance.md).
- [What the fixes of 0.1.0 cost](design/what-the-fixes-of-0.1.0-cost.md)
- [0.2.0 beside 0.1.0, at 480](design/0.2.0-beside-0.1.0.md)
- [A price on computing](design/a-price-on-computing.md)
- [The figures of the old rounds](design/figures-of-the-old-rounds.md)
- [The rounds of lists on 480 real processes: every run](design/lists-at-480.md)
- [Beyond one machine: a power cut, 2,000 nodes, and 480 with processor to spare](design/beyond-one-machine.md)
- [In turn with earlier releases](design/in-turn-with-earlier-releases.md)

## Bugs

`design/` has the entries above, and `bugs/` those below. There is one for each bug, or for each hunt: how it showed, its cause, its fix, its test and its cost.
An entry says *open*, or that a test is expected to fail, as of the day that it was written. Only [the known issues](../docs/known-issues.md) say what is open now. The bugs that were found in release 0.2.0 and in its cures are in [a folder of their own](bugs/in-0.2.0).

- [a3: a passkey signs blind](bugs/a3-a-passkey-signs-blind.md)
- [a5: a liar with a retired key can replace what that key had saved](bugs/a5-a-thief-of-a-retired-key.md)
- [a7: an honest witness's claim is given up after about 15 s](bugs/a7-a-claim-that-is-never-made-good.md)
- [a8: one token pushed out another's idempotency keys](bugs/a8-one-token-pushed-out-anothers-keys.md)
- [a15: a proposal older than a thousand starts](bugs/a15-a-proposal-older-than-a-thousand-starts.md)
- [a20: a greedy token stopped an honest one](bugs/a20-a-greedy-token-stopped-an-honest-one.md)
- [a22: a follower misses its minute at full size](bugs/a22-a-follower-misses-its-minute-at-full-size.md)
- [a23: liars outrun a follower](bugs/a23-liars-outrun-a-follower.md)
- [a32: a branch that an island takes late in a cut](bugs/a32-a-branch-that-an-island-takes-late.md)
- [a33: two attestations failed to meet one time in fifty](bugs/a33-two-attestations-that-failed-to-meet.md)
- [a34: a forked stream with no batches between its halves](bugs/a34-a-stream-fork-with-no-batches-between.md)
- [a35: a retired key convicts a forker and a thief's victim, or neither](bugs/a35-a-retired-key-convicts-both-or-neither.md)
- [a36: a rollback that nothing shows](bugs/a36-a-rollback-that-nothing-shows.md)
- [a39: the OPC UA bridge's RSA leaked timing](bugs/a39-rsa-that-leaks-timing.md)
- [a43: two planted bugs that no test caught](bugs/a43-two-planted-bugs-that-no-test-caught.md)
- [A new key signs for the old](bugs/a-new-key-signs-for-the-old.md)
- [audit-1: a bare value of a shared key brought back the unit of a value that had lost](bugs/audit-1-the-unit-of-a-value-that-lost.md)
- [audit-2: after a new key, history lost a reading's unit, and a trend mixed two under one name](bugs/audit-2-history-lost-a-unit.md)
- [audit-3: a repeat got 422 once the register had dropped a name in it](bugs/audit-3-a-repeat-after-a-name-was-dropped.md)
- [audit-4: while an author was out of reach, history and trends said that nothing was missing](bugs/audit-4-an-absent-author-left-no-gap.md)
- [audit-5: one token took all of a node's room for keys by `remove`](bugs/audit-5-removals-took-all-the-room.md)
- [audit-6: a unit that a new key took away stayed, if the old key's last write was lost](bugs/audit-6-a-unit-outlived-its-removal.md)
- [audit-8: after a second new key, half of a batch showed](bugs/audit-8-half-of-a-batch-after-a-second-new-key.md)
- [audit-9: a backup's unit came back if its node got a new key before it had caught up](bugs/audit-9-a-backups-unit-across-a-new-key.md)
- [bridges-1: the MQTT bridge went deaf behind a retraction that it owed](bugs/bridges-1-deaf-behind-a-retraction-that-is-owed.md)
- [bridges-2: one large or odd OPC UA variable stopped all readings of its source](bugs/bridges-2-one-odd-variable-stopped-its-source.md)
- [bridges-3: after a missed Sparkplug birth, one metric's values were saved under another's key](bugs/bridges-3-old-aliases-after-a-missed-birth.md)
- [bridges-4: a Sparkplug template's historical value replaced the live one](bugs/bridges-4-a-templates-history-stood-as-live.md)
- [bridges-5: the Sparkplug bridge showed 5 MW as 5 kW](bugs/bridges-5-sparkplug-kept-old-units.md)
- [bridges-6: an OPC UA subscriber went on seeing `Free` after the node had died](bugs/bridges-6-a-subscriber-kept-a-dead-nodes-free.md)
- [bridges-7: a bridge called a turbine free once its name had left the register](bugs/bridges-7-a-renamed-turbine-stayed-free.md)
- [bridges-8: a bridge's "isolated" arrived after its node had given it up](bugs/bridges-8-a-word-that-outlived-its-bridge.md)
- [bridges-10: four smaller faults of the bridge and the API](bugs/bridges-10-four-smaller-faults.md)
- [bridges-11: the console dated a touch by when the finger lifted](bugs/bridges-11-a-touch-dated-by-its-lift.md)
- [bridges-12: nobody was paged for a retraction that only a cut-off platform knew of](bugs/bridges-12-no-page-for-a-retraction-in-a-cut.md)
- [bridges-13: `tidewatch sign` exited as refused while its draft stayed open](bugs/bridges-13-sign-said-refused-of-an-open-draft.md)
- [bridges-14: a value that a bridge dropped left the one before it `good`](bugs/bridges-14-a-dropped-value-left-the-old-one-good.md)
- [check-1: a replaced machine held its old key's proposals for ever](bugs/check-1-a-replaced-machine-held-its-own-for-ever.md)
- [check-4: a flood of telemetry filled the disk, and lockouts stopped with it](bugs/check-4-a-flood-outran-the-measuring.md)
- [check-5: an expulsion names members that it did not expel](bugs/check-5-an-expulsion-names-too-many.md)
- [check-6: a repeated retraction went unanswered at a change of key](bugs/check-6-a-retraction-went-unanswered.md)
- [check-7: a withdrawal was told that a pending decision was ordered first](bugs/check-7-too-late-for-what-was-pending.md)
- [check-8: planted bugs that no test caught](bugs/check-8-planted-bugs-that-no-test-caught.md)
- [check-9: a node with an empty disk and an unset clock turns a lockout away](bugs/check-9-an-unset-clock-turns-a-lockout-away.md)
- [clients-1: the MQTT bridge dropped NOT isolated for a turbine that it did not know](bugs/clients-1-a-retraction-of-a-turbine-that-the-bridge-did-not-know.md)
- [clients-2: a platform with a full disk turned away NOT isolated](bugs/clients-2-a-retraction-on-a-full-disk.md)
- [clients-3: the bridges wrote a backup's readings over newer ones](bugs/clients-3-a-backups-readings-written-back.md)
- [clients-4: no alarm for a retraction in a cut, or for a removal](bugs/clients-4-no-alarm-for-a-retraction-in-a-cut.md)
- [clients-5: an OPC UA source that was off rewrote other writers' readings](bugs/clients-5-a-source-marked-others-readings-stale.md)
- [clients-6: a new message was taken for a replay](bugs/clients-6-a-new-message-taken-for-a-replay.md)
- [clients-7: two OPC UA variables shared a key](bugs/clients-7-two-variables-shared-a-key.md)
- [clients-8: the OPC UA bridge took a removal for its own retraction](bugs/clients-8-a-removal-taken-for-the-bridges-retraction.md)
- [clients-9: another person's request under a used idempotency key was told "final"](bugs/clients-9-anothers-request-under-a-used-key.md)
- [clients-10: a command said REFUSED of a request that was still open](bugs/clients-10-refused-and-still-open.md)
- [clients-11: a bookmark stopped retractions](bugs/clients-11-a-bookmark-stopped-retractions.md)
- [clients-12: a null left its value good](bugs/clients-12-a-null-left-its-value-good.md)
- [clients-13: a Sparkplug birth lost its live value](bugs/clients-13-a-birth-lost-its-live-value.md)
- [connectors-1: what a backup saved was hidden for good by a key that it never had](bugs/connectors-1-a-backup-that-lacks-the-new-key.md)
- [connectors-7: a deleted key's unit came back from a backup, at a node that had had a new key](bugs/connectors-7-a-deleted-keys-unit-after-a-new-key.md)
- [connectors-8: after two new keys, a reading got its first key's age limit back](bugs/connectors-8-an-age-limit-of-the-first-key.md)
- [connectors-11: a repeat that was undone left its unit on the next reading](bugs/connectors-11-a-repeat-left-its-unit.md)
- [console-1: a liar kept a dead vessel heard](bugs/console-1-a-liar-kept-a-dead-vessel-heard.md)
- [console-2: a permit of a replaced roster](bugs/console-2-a-permit-of-a-replaced-roster.md)
- [console-3: *More* went on saying "Lock on"](bugs/console-3-more-went-on-saying-lock-on.md)
- [console-4: a permit over the alarm](bugs/console-4-a-permit-over-the-alarm.md)
- [console-5: a double tap cleared a crew](bugs/console-5-a-double-tap.md)
- [console-6: "Nothing is proposed", of a final override](bugs/console-6-nothing-is-proposed-of-a-final-override.md)
- [console-7: `overdue` fell silent in a cut](bugs/console-7-overdue-fell-silent-in-a-cut.md)
- [console-8: a vessel taken from the register](bugs/console-8-a-vessel-taken-from-the-register.md)
- [console-9: a liar could still put off `vessel_dark`, or raise it](bugs/console-9-signs-of-life-doled-out.md)
- [console-10: a double tap on a busy phone cleared a crew](bugs/console-10-a-double-tap-on-a-busy-phone.md)
- [core-1: the history of a deleted `fleet/` key was empty, with no gap](bugs/core-1-a-deleted-shared-key-left-no-gap.md)
- [core-2: after a new key and a restart, a reading got back its retired key's unit](bugs/core-2-a-former-keys-unit-came-back.md)
- [core-3: entries that were agreed before they were made](bugs/core-3-agreed-before-it-was-made.md)
- [core-4: a saved lockout vanished after 32 starts of its author](bugs/core-4-a-lockout-lost-to-thirty-two-starts.md)
- [core-5: an old volume that came back replaced newer saved writes](bugs/core-5-an-old-volume-comes-back.md)
- [core-6 (operator-3): after a backup was copied over a node's folder, history gave updates twice](bugs/core-6-a-log-put-back-beside-later-segments.md)
- [core-7: a unit or an age limit that had been taken away came back from a backup](bugs/core-7-a-unit-comes-back-from-a-backup.md)
- [core-8: an admitted member on an empty disk took no lockout](bugs/core-8-an-admitted-member-took-no-lockout.md)
- [core-9: the API took one reading away from a retraction](bugs/core-9-a-retraction-lost-a-reading.md)
- [core-10: a retraction by the id of a lockout that had ended was refused](bugs/core-10-a-retraction-by-an-ended-id.md)
- [core-11: a request that was too large to withdraw](bugs/core-11-too-large-to-withdraw.md)
- [core-12: history gave updates twice if its oldest segment expired between two pages](bugs/core-12-a-segment-expired-between-two-pages.md)
- [disks-1: two power cuts at the end of an epoch stopped the fleet for ever](bugs/disks-1-two-power-cuts-at-the-end-of-an-epoch.md)
- [disks-3 (outside-5): a node that was killed amid its change of key never started again](bugs/disks-3-killed-amid-a-change-of-key.md)
- [disks-5: one flipped bit in the archive had a live node deny final decisions](bugs/disks-5-an-index-that-misleads.md)
- [disks-7 (outside-3): a saved proposal vanished with its author's key](bugs/disks-7-a-proposal-vanished-with-its-key.md)
- [disks-8: final decisions were called unknown or pending while history was fetched](bugs/disks-8-denied-while-history-is-fetched.md)
- [disks-9: a proposal was acknowledged in a log whose name was never flushed](bugs/disks-9-a-name-that-was-never-flushed.md)
- [disks-10: a backup of a busy node lost history, and left out the archive of a former fleet](bugs/disks-10-a-backup-of-a-busy-node.md)
- [disks-11: one failed read deleted a node's own history](bugs/disks-11-one-failed-read.md)
- [disks-12 (outside-14, a16): calls got no answer while a node started itself again](bugs/disks-12-a-port-that-closed-for-a-start.md)
- [disks-13 (a17): status and metrics waited for other threads](bugs/disks-13-status-behind-a-stuck-thread.md)
- [disks-14, items 1 and 2: stuck until a person comes](bugs/disks-14-a-flipped-format-and-a-lost-proposal.md)
- [disks-14, item 3: an adoption that was killed could not be run again](bugs/disks-14-an-adoption-that-was-killed.md)
- [disks-15: a liar's copy could put words in another's mouth, or take a keeper's memory and time](bugs/disks-15-a-liars-copy.md)
- [disks-16: one liar among the keepers could stop a node from ever sharing its history](bugs/disks-16-a-keeper-that-holds-its-place.md)
- [disks-17: an author that came back on another disk had its keepers destroy what it had lost](bugs/disks-17-copies-that-their-author-destroyed.md)
- [disks-18: a retired key reached the next key's proposals](bugs/disks-18-a-retired-key-reached-the-next-keys-proposals.md)
- [disks-19: a removed member's proposal stayed pending for ever](bugs/disks-19-a-removed-members-proposal-stayed-pending.md)
- [disks-20: a refounding misses what a survivor with a failed disk had called final](bugs/disks-20-a-survivor-that-could-not-save.md)
- [disks-21: `doctor` passed a disk that refused telemetry](bugs/disks-21-doctor-passed-a-disk-that-refused-telemetry.md)
- [doctor-1: a follower was told to wait](bugs/doctor-1-a-follower-was-told-to-wait.md)
- [drawn-1 and drawn-2: an element came back after a repeated deletion and a restore](bugs/drawn-1-an-element-came-back-after-a-repeated-deletion.md)
- [edges-1: a broker brings back an old word](bugs/edges-1-a-broker-brings-back-an-old-word.md)
- [edges-2: a restarted bridge overrules an operator](bugs/edges-2-a-restarted-bridge-overrules-an-operator.md)
- [edges-3: subscribers frozen by a clock](bugs/edges-3-subscribers-frozen-by-a-clock.md)
- [edges-4: a retraction dropped as malformed](bugs/edges-4-a-retraction-dropped-as-malformed.md)
- [edges-5: a retraction never proposed](bugs/edges-5-a-retraction-never-proposed.md)
- [edges-7: a stolen key answered old dials](bugs/edges-7-a-stolen-key-answered-old-dials.md)
- [edges-8: a handshake aborts the bridge](bugs/edges-8-a-handshake-aborts-the-bridge.md)
- [edges-9: refusals of megabytes](bugs/edges-9-refusals-of-megabytes.md)
- [edges-10: oversized texts wedge the bridge](bugs/edges-10-oversized-texts-wedge-the-bridge.md)
- [edges-11: one large answer shut out every token](bugs/edges-11-one-large-answer.md)
- [edges-12: a saved lock-off was "no such draft"](bugs/edges-12-a-saved-lock-off-was-no-such-draft.md)
- [edges-13: a revoked token went on](bugs/edges-13-a-revoked-token-went-on.md)
- [edges-14: "no lockout", of a locked turbine](bugs/edges-14-no-lockout-of-a-locked-turbine.md)
- [edges-15: escape codes in the CSV](bugs/edges-15-escape-codes-in-the-csv.md)
- [edges-15: overlapping mappings, and a logged password](bugs/edges-15-overlapping-mappings-and-a-logged-password.md)
- [edges-16: an old word names a new retraction](bugs/edges-16-an-old-word-names-a-new-retraction.md)
- [edges-17: an operator's retraction is taken for the bridge's own](bugs/edges-17-an-operators-retraction-taken-for-the-bridges.md)
- [edges-18: a retraction that the bridge passed over](bugs/edges-18-a-retraction-that-the-bridge-passed-over.md)
- [edges-19: an old word counts for a lockout that a refounding makes again](bugs/edges-19-an-old-word-for-a-lockout-that-is-made-again.md)
- [edges-20: a silent plant stayed isolated](bugs/edges-20-a-silent-plant-stayed-isolated.md)
- [edges-21: a bridge went deaf behind other platforms' words](bugs/edges-21-deaf-behind-other-platforms-words.md)
- [edges-22: a name that fits no topic stopped the bridge](bugs/edges-22-a-name-that-fits-no-topic.md)
- [edges-23: a mark was never written, and a dead sensor ended as good](bugs/edges-23-a-mark-that-was-never-written.md)
- [edges-24: a command said refused, though its first try was final](bugs/edges-24-refused-though-its-first-try-was-final.md)
- [edges-25: the example edge node's death was ignored](bugs/edges-25-the-examples-death-was-ignored.md)
- [edges-26: a bridge that was stuck said that it listened](bugs/edges-26-a-stuck-bridge-said-that-it-listened.md)
- [edges-27: a turbine stayed safe to board though its bridge was dead](bugs/edges-27-safe-to-board-with-a-dead-bridge.md)
- [edges-28: a waiting null marked a later reading, and a refused one cancelled it](bugs/edges-28-a-waiting-null-and-a-later-reading.md)
- [edges-29: a mark brought back a deleted key](bugs/edges-29-a-mark-brought-back-a-deleted-key.md)
- [edges-30: a mark that moved kept the old value's unit](bugs/edges-30-a-moved-mark-kept-its-unit.md)
- [edges-31: the bridge reconnected for ever to a broker that retains nothing](bugs/edges-31-a-broker-that-retains-nothing.md)
- [edges-32: the case of edges-22 could not fail](bugs/edges-32-a-case-that-could-not-fail.md)
- [edges-33: a draft was signed after its `expires_at`](bugs/edges-33-a-draft-signed-after-its-expiry.md)
- [edges-34: a trend's CSV did not say that units were mixed](bugs/edges-34-mixed-units-in-a-csv.md)
- [eras-1 to eras-6: faults of taking a repeat out by its place, and of marking a hidden value](bugs/eras-1-faults-of-taking-a-repeat-out-by-its-place.md)
- [eras-7 to eras-9: three more ways in which a repeat on a backup lost a write](bugs/eras-7-a-repeat-on-a-backup.md)
- [feeds-1: a retired key's last writes did not spread while their node went on writing](bugs/feeds-1-a-retired-keys-last-writes-stayed-on-one-disk.md)
- [feeds-2: a mark on an old disk undid a deletion, or buried a later value](bugs/feeds-2-a-mark-on-a-disk-from-before-new-keys.md)
- [feeds-3: three more ways in which a reading got a wrong unit, or lost its age limit](bugs/feeds-3-three-more-lost-units.md)
- [feeds-4: what had been carried over to a new key counted twice when a dark holder returned](bugs/feeds-4-carried-over-twice.md)
- [feeds-5: the OPC UA bridge kept old units, and values with no time never turned stale](bugs/feeds-5-what-an-opc-ua-server-says-beside-a-value.md)
- [feeds-6: history listed no gap behind a backlog, or once a dark author was removed](bugs/feeds-6-no-gap-behind-a-backlog.md)
- [feeds-7: a repeat on a backup from before a new key was carried over](bugs/feeds-7-a-repeat-was-carried-over.md)
- [feeds-8: after a lost disk, a repeat of a former key's batch replaced a later reading](bugs/feeds-8-a-former-keys-batch-was-repeated.md)
- [gateways-1: a stuck `true` undid a retraction from before the lockout](bugs/gateways-1-a-stuck-true-undid-an-earlier-retraction.md)
- [gateways-2: a plant's NOT isolated reached one of the two turbines that its name could mean](bugs/gateways-2-a-false-reached-one-of-two-turbines.md)
- [gateways-3: a monitored item that was altered kept an old `Free`](bugs/gateways-3-an-altered-item-kept-an-old-free.md)
- [gateways-4: the OPC UA bridge lost a change while its node was away](bugs/gateways-4-a-change-lost-while-the-node-was-away.md)
- [gateways-5: Sparkplug data that was dropped, and a null above a field, left the old value good](bugs/gateways-5-what-was-dropped-left-the-old-value-good.md)
- [gateways-6: the console showed an old disk's telemetry as if it were current](bugs/gateways-6-the-console-showed-an-old-disks-telemetry.md)
- [gateways-7: a bridge that outlived its node's disk left old values good](bugs/gateways-7-a-bridge-outlived-its-nodes-disk.md)
- [gateways-8: a text that waited for room left the old value good](bugs/gateways-8-a-text-that-waited-for-room.md)
- [gateways-9: a server that said that it had failed was believed](bugs/gateways-9-a-failed-server-was-believed.md)
- [gateways-10: a `true` at the end of a long queue passed for new](bugs/gateways-10-a-true-at-the-end-of-a-long-queue.md)
- [gauge-1 and gauge-2: a mark that was made again had the wrong time](bugs/gauge-1-an-early-mark-was-misdated.md)
- [gauge-3: a repeated mark that had found no value stayed on a later reading](bugs/gauge-3-a-repeated-mark-stayed.md)
- [gauge-4: a repeated deletion took what a backup had saved under a former key](bugs/gauge-4-a-repeated-deletion-buried-a-former-keys-writes.md)
- [gauge-5: a reading after a mark on a backup lost another member's unit](bugs/gauge-5-a-mark-hid-whose-unit-it-was.md)
- [gauge-6: a unit that another member had deleted came back after a lost disk](bugs/gauge-6-a-deleted-unit-came-back.md)
- [gauge-7: a mark gave a backup's reading to an older deletion](bugs/gauge-7-a-mark-kept-a-value-from-being-carried.md)
- [gauge-8: a later restore undid a mark that had waited](bugs/gauge-8-a-restore-undid-a-mark.md)
- [gauge-9: a waiting null marked a dark member's later reading](bugs/gauge-9-a-waiting-null-was-misdated.md)
- [gauge-10: on a backup, a restart between two lost branches brought back an old repeat](bugs/gauge-10-a-backup-forgot-a-repeat.md)
- [gauge-11: a mark of a former key's repeat took the reading with it](bugs/gauge-11-a-mark-of-a-former-keys-repeat.md)
- [gauge-12: an older repeat in a backup's log kept a newer one from being taken out](bugs/gauge-12-an-older-repeat-hid-a-join.md)
- [keeper-1: after a refounding, a follower never sent a lockout](bugs/keeper-1-a-follower-after-a-refounding.md)
- [keeper-2 and keeper-3: a refounding changed the order of what had been granted](bugs/keeper-2-a-refounding-changed-the-order-of-keys.md)
- [keeper-4: what had been granted expired during a refounding](bugs/keeper-4-grants-expired-during-a-refounding.md)
- [keeper-5: a vessel that follows was called dark by every node](bugs/keeper-5-a-vessel-that-follows-was-dark.md)
- [keeper-6: a refounded fleet that had run for seconds could not be refounded](bugs/keeper-6-a-fleet-that-ran-for-seconds.md)
- [known-3: two lockouts for a hyphen](bugs/known-3-two-lockouts-for-a-hyphen.md)
- [known-5: three tests of full disks failed on a starved machine](bugs/known-5-a-race-in-the-tests-of-full-disks.md)
- [last-1: a restored former relief hides a turbine's true crew](bugs/last-1-a-former-relief-is-restored.md)
- [last-2: a removed person's key is restored for a namesake](bugs/last-2-a-removed-key-for-a-namesake.md)
- [last-3: one huge batch of marks fills the disk](bugs/last-3-one-huge-batch-of-marks.md)
- [late-1: a final lockout was deferred, and lost its turbine](bugs/late-1-a-final-lockout-was-deferred.md)
- [late-2: with no register, a dark survivor's pending retraction was dropped](bugs/late-2-a-dark-survivors-pending-retraction.md)
- [late-3: a bad reading was taken for a mark, and lost its value](bugs/late-3-a-bad-reading-was-taken-for-a-mark.md)
- [ledger-1: a withdrawal from a node that lagged was refused, and the lock came off](bugs/ledger-1-a-withdrawal-from-a-node-that-lagged.md)
- [ledger-2: an override missed someone who came and went](bugs/ledger-2-an-override-missed-who-came-and-went.md)
- [ledger-3: a refused release was replayed as granted](bugs/ledger-3-a-refused-release-was-replayed-as-granted.md)
- [ledger-4: a retraction by a short id was turned away on an empty disk](bugs/ledger-4-a-retraction-by-a-short-id.md)
- [locks-1 (outside-1): a retraction lost to a clock](bugs/locks-1-a-retraction-lost-to-a-clock.md)
- [locks-2, edges-6: a clear of another crew](bugs/locks-2-a-clear-of-another-crew.md)
- [locks-3: a spoilt copy withdrawn, and the real one played](bugs/locks-3-a-spoilt-copy-withdrawn.md)
- [locks-4, outside-10: a fast clock and a late grant](bugs/locks-4-a-fast-clock-and-a-late-grant.md)
- [locks-5: a burst of saved lockouts vanished with its author](bugs/locks-5-a-burst-vanished-with-its-author.md)
- [locks-6: a stolen key barred its person](bugs/locks-6-a-stolen-key-barred-its-person.md)
- [locks-7, disks-2, outside-2: a withdrawal voided by a new key](bugs/locks-7-a-withdrawal-voided-by-a-new-key.md)
- [locks-8, known-4: signatures overtaken in a cut](bugs/locks-8-signatures-overtaken-in-a-cut.md)
- [locks-9: "Nothing was signed", of a final motion](bugs/locks-9-nothing-was-signed-of-a-final-motion.md)
- [locks-10: a draft that forgot its decision](bugs/locks-10-a-draft-that-forgot-its-decision.md)
- [locks-11, disks-6: a second verdict after a refounding](bugs/locks-11-a-second-verdict-after-a-refounding.md)
- [locks-12: an override after its approvals lapsed](bugs/locks-12-an-override-after-its-approvals-lapsed.md)
- [locks-13: a key passed to a namesake](bugs/locks-13-a-key-passed-to-a-namesake.md)
- [locks-14: motions that stayed pending](bugs/locks-14-motions-that-stayed-pending.md)
- [locks-15: a release refused for another's clock](bugs/locks-15-a-release-refused-for-anothers-clock.md)
- [locks-16: words fill the pending list](bugs/locks-16-words-fill-the-pending-list.md)
- [locks-17: a lockout from before the register](bugs/locks-17-a-lockout-from-before-the-register.md)
- [locks-18: conflicts with what is pending](bugs/locks-18-conflicts-with-what-is-pending.md)
- [locks-19 (part of edges-15): a final word's repeat gets 409](bugs/locks-19-a-final-words-repeat-gets-409.md)
- [locks-20: a dispatch among thousands of crews](bugs/locks-20-a-dispatch-among-thousands-of-crews.md)
- [locks-21: a second try outlived a withdrawal](bugs/locks-21-a-second-try-outlived-a-withdrawal.md)
- [locks-22: a thief silenced every later key](bugs/locks-22-a-thief-silenced-every-later-key.md)
- [locks-23: a retraction with two readings](bugs/locks-23-a-retraction-with-two-readings.md)
- [locks-24: a token's forgotten first try](bugs/locks-24-a-tokens-forgotten-first-try.md)
- [locks-25: aged floods kept all backlog out of a pool](bugs/locks-25-aged-floods-kept-out-all-backlog.md)
- [locks-26: one controller's withdrawals hold up two others](bugs/locks-26-one-controller-holds-up-two-others.md)
- [narrow-1 to narrow-5: a retraction by the first digits of an id took nothing back](bugs/narrow-1-retractions-by-a-short-id.md)
- [narrow-6: readers gave up on a join that was only slow](bugs/narrow-6-a-slow-join.md)
- [narrow-7: a long backlog overtook itself, and was refused](bugs/narrow-7-a-backlog-overtook-itself.md)
- [observed-1: a liar's answer about its history aborted a node](bugs/observed-1-a-liars-history-aborted-a-trend.md)
- [observed-2: reading a liar's key stopped every write](bugs/observed-2-a-liars-key-stopped-writes.md)
- [observed-3 (outside-7, known-1): a saved write lost to its node's own earlier one](bugs/observed-3-a-write-lost-to-its-own-past.md)
- [observed-4: a deletion took insertions and adds that it never saw](bugs/observed-4-a-deletion-took-what-it-never-saw.md)
- [observed-5: a retired key's last updates never spread](bugs/observed-5-a-retired-keys-last-updates.md)
- [observed-6: the ninth lost disk dropped saved updates](bugs/observed-6-the-ninth-lost-disk.md)
- [observed-7: a liar's 10 kB run made a history query take a gigabyte](bugs/observed-7-a-liars-long-unit.md)
- [observed-8: one lawful batch took over a gigabyte](bugs/observed-8-a-batch-of-shared-keys.md)
- [observed-9: deleting another signer's keys freed no room](bugs/observed-9-deleting-freed-no-room.md)
- [observed-10 (known-2): after 4,096 starts every write was refused](bugs/observed-10-after-4096-starts.md)
- [observed-11: one relay held an honest author ever further behind](bugs/observed-11-a-padded-patch.md)
- [observed-12: an empty disk answered before it had what a retired key wrote](bugs/observed-12-a-read-before-a-retired-keys-state.md)
- [observed-13 (outside-12), observed-14 and a11: history gave updates twice, or passed over them in silence](bugs/observed-13-each-place-once.md)
- [observed-14 and a11: history passed over updates in silence](bugs/observed-14-history-in-silence.md)
- [observed-15: a trend showed no gap where late readings were missing](bugs/observed-15-a-gap-where-late-readings-are-missing.md)
- [observed-16: a key lost its unit and its age limit](bugs/observed-16-a-key-lost-its-unit.md)
- [observed-17 (a21): a liar made an alarm impossible to clear](bugs/observed-17-an-alarm-that-could-not-be-cleared.md)
- [observed-18: adds that a saved deletion had seen came back](bugs/observed-18-a-second-deletion-of-a-counter.md)
- [observed-19: a deletion on an empty disk, and then a new key, brought back an old value](bugs/observed-19-a-deletion-before-a-new-key.md)
- [observed-20: what a former key wrote came back after it was deleted](bugs/observed-20-a-former-keys-value-comes-back.md)
- [observed-21: a tombstone that readers ignore made an alarm impossible to clear](bugs/observed-21-a-tombstone-that-readers-ignore.md)
- [observed-22: a liar reordered its streams, and a removal named the wrong write](bugs/observed-22-the-same-bytes-by-another-vector.md)
- [observed-23: a liar that came and went kept a small fleet from all reads](bugs/observed-23-a-liar-that-came-and-went.md)
- [observed-24: adds that had been deleted came back when two branches were joined](bugs/observed-24-a-deleted-total-in-two-branches.md)
- [observed-25: after a start of the whole fleet, reads of observed state waited up to 50 s past `live`](bugs/observed-25-slow-reads-after-a-start-of-the-whole-fleet.md)
- [observed-26: a node on a fast link gave up on an honest witness in seconds](bugs/observed-26-a-fast-link-cut-the-wait-short.md)
- [observed-27: three liars made a node on an empty disk answer with nothing](bugs/observed-27-three-liars-vouched-for-an-empty-disk.md)
- [observed-28: after a new key, history can be out of its author's order](bugs/observed-28-history-out-of-order.md)
- [observed-29: after a second new key, a part of the old key's last batches showed before the rest](bugs/observed-29-an-old-keys-last-values-came-early.md)
- [observed-30: a node that had just started showed a removal beside what it removed](bugs/observed-30-reads-opened-before-a-join.md)
- [observed-33: a faded node's saved updates stayed on its own disk for a minute](bugs/observed-33-a-minute-on-one-disk.md)
- [observed-34: a unit that was only copied stood over one that had been given](bugs/observed-34-a-copied-unit-stood-over-a-given-one.md)
- [observed-35: a retired key's thief could have its successor's batches undone](bugs/observed-35-a-thief-copied-fingerprints.md)
- [operator-1: a retraction that a refounding left out, on a turbine with no lockout in its checkpoint](bugs/operator-1-a-retraction-left-out-with-its-lockout.md)
- [operator-2: a node that was put back to before its new key deleted what it had saved](bugs/operator-2-put-back-to-before-a-new-key.md)
- [operator-4: a survivor whose key was replaced while it was down could not adopt a refounding](bugs/operator-4-a-survivor-between-two-keys.md)
- [operator-5: the record's filters left out the stewards' acts](bugs/operator-5-the-record-left-out-the-stewards.md)
- [operator-6: two things that a full disk stopped for good](bugs/operator-6-two-ways-to-stay-down-after-a-full-disk.md)
- [operator-7: a motion that was called refused was granted later](bugs/operator-7-a-refused-motion-granted-later.md)
- [operator-8: `refound draft` could not read a busy fleet's checkpoint](bugs/operator-8-a-checkpoint-too-large-to-read.md)
- [operator-9: a refounding proposed again a request that had lost](bugs/operator-9-a-request-that-had-lost-was-made-again.md)
- [operator-10: a turbine lost its platform to the spelling of a column](bugs/operator-10-a-column-that-was-ignored.md)
- [operator-11: an old key's last writes waited for a turn](bugs/operator-11-an-old-keys-last-writes-waited.md)
- [operator-12: a motion that was too large was drafted and signed](bugs/operator-12-a-motion-too-large-to-propose.md)
- [operator-13: `adopt` stopped halfway if `data/` was a mount point](bugs/operator-13-data-on-a-volume-of-its-own.md)
- [operator-14: an empty `next.key`, and a doctor that missed a damaged chain](bugs/operator-14-an-empty-key-and-a-silent-doctor.md)
- [order-1 and order-2: two repeats of a retraction that were answered wrongly](bugs/order-1-a-held-retraction-and-its-repeats.md)
- [order-3: a recall outlived its proposal, and a withdrawn lockout was granted](bugs/order-3-a-recall-outlived-its-proposal.md)
- [order-4 and order-7: a lockout waited for a dark author, or was refused for its new key](bugs/order-4-a-lockout-waited-for-a-dark-author.md)
- [order-5: an old repeat on a new disk got 409 at its signature](bugs/order-5-a-false-409-at-the-signature.md)
- [order-6: a node that had started on a full disk exited when room was made](bugs/order-6-no-start-after-a-read-only-start.md)
- [order-8: permits were given while a retraction by id waited](bugs/order-8-a-retraction-by-id-that-waited.md)
- [order-9 and order-10: two refusals that said what was not so](bugs/order-9-one-repeat-refused-another.md)
- [order-11: an old repeat was granted again when its author went dark](bugs/order-11-a-repeat-granted-for-a-dark-author.md)
- [outside-4: a false 409 from an old disk](bugs/outside-4-a-false-409-from-an-old-disk.md)
- [outside-6: an old view given as current](bugs/outside-6-an-old-view-given-as-current.md)
- [outside-8: a saved removal or deletion did nothing after a lost disk](bugs/outside-8-a-removal-on-a-lost-disk.md)
- [outside-9: nodes that lost their disks vouched for each other](bugs/outside-9-lost-disks-vouched-for-each-other.md)
- [outside-11: a deletion brought back a value that had been replaced](bugs/outside-11-a-replaced-value-came-back.md)
- [outside-13: a repeat with its key applied twice after an old or empty disk](bugs/outside-13-a-repeat-across-a-lost-disk.md)
- [outside-15: too late for what was never ordered](bugs/outside-15-too-late-for-what-was-never-ordered.md)
- [outside-16: a merged retraction forgets its key at a restart](bugs/outside-16-a-merged-retraction-forgets-its-key.md)
- [outside-17: a removed platform's word stands, and it can't take it back](bugs/outside-17-a-removed-platforms-word-stands.md)
- [outside-18: a node was live for a moment though it must upgrade](bugs/outside-18-live-though-it-must-upgrade.md)
- [outside-19: others showed a removal on a lost disk before it had taken effect](bugs/outside-19-a-removal-shows-late.md)
- [outside-20: an idempotency key refused or swallowed a retraction](bugs/outside-20-a-key-swallowed-a-retraction.md)
- [outside-21: a repeat that a new disk takes early can replace a later reading](bugs/outside-21-a-repeat-replaces-a-later-reading.md)
- [outside-22: a removal under a new key showed beside the element, until the old key's last updates came](bugs/outside-22-a-removal-across-a-new-key.md)
- [outside-23: just after a lost disk, an old repeat was refused, or granted again](bugs/outside-23-an-old-repeat-on-a-new-disk.md)
- [outside-24: faults of the outside check itself](bugs/outside-24-faults-of-the-check.md)
- [outside-25: the outside check excused more than it had at d77cf73](bugs/outside-25-excuses-that-had-grown.md)
- [outside-26: a reader that missed its author's join showed what a new disk had deleted](bugs/outside-26-a-reader-that-misses-the-join.md)
- [outside-27: a kill took what a new disk had fetched](bugs/outside-27-fetched-history-was-not-flushed.md)
- [outside-28: a readmitted platform turned a retraction away](bugs/outside-28-a-retraction-just-after-a-readmission.md)
- [plant-1: a full disk kept the MQTT bridge from starting](bugs/plant-1-a-full-disk-stopped-the-bridge.md)
- [plant-2: a `false` was lost with broker and bridge](bugs/plant-2-a-false-lost-with-broker-and-bridge.md)
- [plant-3: a crashed broker's old queue was still saved as news](bugs/plant-3-an-old-queue-saved-as-news.md)
- [plant-4: a message in doubt wrote over another node's value](bugs/plant-4-a-doubt-wrote-over-another-node.md)
- [plant-5: a dead source stayed good after its node's restart in a cut](bugs/plant-5-a-death-after-a-restart-in-a-cut.md)
- [plant-6: a retraction waited for a disk that hung](bugs/plant-6-a-retraction-behind-a-disk-that-hangs.md)
- [plant-7: two Sparkplug metrics shared a key](bugs/plant-7-two-sparkplug-metrics-shared-a-key.md)
- [plant-8: a retraction of a turbine that was added in a cut was dropped](bugs/plant-8-a-retraction-of-a-turbine-added-in-a-cut.md)
- [plant-9: a stale mark hid a reading that came back late](bugs/plant-9-a-mark-hid-a-lost-reading.md)
- [plant-10: a bridge went deaf while it waited for a read](bugs/plant-10-a-bridge-went-deaf-behind-a-read.md)
- [plant-11: a turbine that an old register lacked stopped a bridge](bugs/plant-11-a-named-turbine-stopped-the-bridge.md)
- [probe-1: after a plain restart, a bridge undid others' later writes](bugs/probe-1-a-bridge-undid-later-writes.md)
- [proof-3: after a stall, a live node put its clock back](bugs/proof-3-the-clock-went-back-after-a-stall.md)
- [readings-1: what a backup saved under a retired key was hidden by the new key's older writes](bugs/readings-1-a-backups-writes-under-a-later-key.md)
- [readings-2: after damage and a restore, history passed over updates in silence](bugs/readings-2-damage-before-a-restore.md)
- [readings-3: after a second new key, a retired key's unit still came back](bugs/readings-3-a-unit-came-back-after-a-second-new-key.md)
- [readings-4: three ways in which a keyed add still counted twice](bugs/readings-4-a-keyed-add-counted-twice.md)
- [readings-5: one restart after a volume came back ranked all its starts alike](bugs/readings-5-a-restart-after-a-volume-came-back.md)
- [readings-6: a backup brought back the unit of a deleted key that a join had dropped](bugs/readings-6-a-unit-of-a-key-that-a-join-dropped.md)
- [record-1: a name that could mean two rows was taken for the one that was locked out](bugs/record-1-a-name-of-two-rows.md)
- [record-3: a turbine's record left out a withdrawal that came too late](bugs/record-3-a-late-withdrawal-was-not-listed.md)
- [record-4 and final-5: a mark on an empty disk never took effect, or kept a repeat's value](bugs/record-4-a-mark-on-an-empty-disk.md)
- [refounding-1: a refounding keeps the old order, and a late survivor only adds protection](bugs/refounding-1-the-order-is-kept.md)
- [refounding-2: a hold for `A01-02` left `A102` free](bugs/refounding-2-a-hold-left-a-turbine-free.md)
- [refounding-3 to refounding-7: five wrong answers around a restore](bugs/refounding-3-five-wrong-answers-around-a-restore.md)
- [relay-1: a named turbine was registered after its bridge had died](bugs/relay-1-a-named-turbine-registered-after-its-bridge-died.md)
- [relay-2: an OPC UA source with thousands of bad variables was not followed](bugs/relay-2-thousands-of-bad-variables.md)
- [relay-3: a node that kept restarting never gave up on a dead bridge](bugs/relay-3-a-node-that-keeps-restarting.md)
- [replay-1, -2 and -6: three faults of the search for repeats](bugs/replay-1-a-unit-hid-a-repeat.md)
- [replay-3, -4 and -7: four more ways in which a `fleet/` reading got a wrong unit](bugs/replay-3-four-more-wrong-units.md)
- [replay-5: of two repeats from both sides of a new key, one stayed](bugs/replay-5-repeats-from-both-sides-of-a-new-key.md)
- [replay-8: a backup took out the first batch, after another disk had taken out its repeat](bugs/replay-8-a-backup-took-out-the-first.md)
- [returns-1: relays multiplied padded hints](bugs/returns-1-padded-hints.md)
- [returns-2: old certificates kept a node away](bugs/returns-2-old-certificates-kept-a-node-away.md)
- [returns-3: a backlog that filled its own uplink](bugs/returns-3-a-backlog-that-filled-its-own-uplink.md)
- [returns-4 and returns-5: a follower believed that the fleet moved](bugs/returns-4-a-follower-believed-that-the-fleet-moved.md)
- [returns-6: a liar that signed early silenced its relays](bugs/returns-6-early-events.md)
- [returns-7: a liar's wants took 280 MB, for good](bugs/returns-7-wants-that-stayed.md)
- [returns-8: padded words of a roll call filled every link](bugs/returns-8-padded-words.md)
- [returns-9: nodes behind deep queues chased checkpoints](bugs/returns-9-chasing-checkpoints.md)
- [returns-10: a change of roster threw away a follower's replay](bugs/returns-10-a-change-of-roster-threw-away-a-replay.md)
- [returns-11: a full backlog took three minutes on double hops](bugs/returns-11-a-full-backlog-on-double-hops.md)
- [returns-12: slow rounds were called isolation, and no node was live](bugs/returns-12-slow-rounds-were-called-isolation.md)
- [returns-13: a node that lagged never fetched a hole under its last two rounds](bugs/returns-13-a-hole-under-the-rounds-fetched.md)
- [returns-14: a liar's words were fetched far beyond its share](bugs/returns-14-words-fetched-beyond-their-share.md)
- [returns-15: a return after 72 hours went just over its budget of traffic](bugs/returns-15-a-return-just-over-its-budget.md)
- [returns-16: old rounds held up a jump](bugs/returns-16-old-rounds-held-up-a-jump.md)
- [returns-17: a node shunned a neighbour for a seal that it could not check yet](bugs/returns-17-shunned-for-a-newcomers-seal.md)
- [returns-18: many backlogs in a fleet of narrow uplinks take over two minutes](bugs/returns-18-backlogs-on-narrow-uplinks.md)
- [returns-19: a busy author's state came at 25 kB a second](bugs/returns-19-a-busy-authors-state-came-slowly.md)
- [returns-20: answers to probes filled a thin uplink](bugs/returns-20-probes-filled-a-thin-uplink.md)
- [returns-21: returns missed their two minutes in the worst weather](bugs/returns-21-latecomers-counted-as-votes-to-spare.md)
- [returns-22: a vessel's proposal took 48 s to leave it](bugs/returns-22-a-proposal-that-never-left.md)
- [returns-23: a thin link's observed state takes five minutes to agree](bugs/returns-23-five-minutes-for-a-thin-link.md)
- [returns-24: a follower's return took 127 s](bugs/returns-24-a-followers-return-took-127-s.md)
- [room-1: making room filled the disk](bugs/room-1-making-room-filled-the-disk.md)
- [rosters-1, rosters-2: a refounding forged with retired keys, or approved by former stewards](bugs/rosters-1-a-refounding-forged-with-retired-keys.md)
- [rosters-2: former stewards could refound a node](bugs/rosters-2-former-stewards-could-refound.md)
- [rosters-3: a zone that no hash covered](bugs/rosters-3-a-zone-that-no-hash-covered.md)
- [rosters-4, a19: liars grew the ledger until no node could fetch it](bugs/rosters-4-a-ledger-too-large-to-list.md)
- [rosters-5: after many new keys, the chain of rosters could not be fetched](bugs/rosters-5-successions-too-long-for-a-message.md)
- [rosters-6: a survivor with a gap took none of its history into the new fleet](bugs/rosters-6-a-survivor-with-a-gap-kept-nothing.md)
- [rosters-7: after a gap, `adopt` listed nothing and dropped the node's own lockouts](bugs/rosters-7-adopt-stopped-at-a-gap.md)
- [rosters-8: a refounding could undo a retraction](bugs/rosters-8-safe-to-board-after-a-refounding.md)
- [rosters-9: a node was started again on a ledger that had differed from a certificate](bugs/rosters-9-started-again-on-a-ledger-that-differed.md)
- [rosters-10: a forged refounding passed while a new roster was final and not certified](bugs/rosters-10-a-forged-refounding-and-an-uncertified-roster.md)
- [rosters-11: after a refounding, a lockout that had ended beat the live one](bugs/rosters-11-an-ended-lockout-beat-the-live-one.md)
- [rosters-12: after a refounding, a repeat was told to ask again for ever](bugs/rosters-12-a-key-that-was-told-to-ask-again-for-ever.md)
- [scada-1: a node that was started on a full disk took no retraction](bugs/scada-1-no-retraction-after-a-start-on-a-full-disk.md)
- [scada-2: a null was dropped while its node had not caught up](bugs/scada-2-a-null-at-a-node-that-had-not-caught-up.md)
- [scada-3: a null wrote an old value over a later one](bugs/scada-3-a-null-wrote-an-old-value-back.md)
- [scada-4: a long skip in a broker's numbers made the bridge forget](bugs/scada-4-a-long-skip-made-the-bridge-forget.md)
- [scada-5: an old null made a live reading bad](bugs/scada-5-an-old-null-made-a-reading-bad.md)
- [scada-6: a retraction early in a cut was still refused](bugs/scada-6-a-retraction-early-in-a-cut.md)
- [second-1 to second-9: what overtook or undid a restore](bugs/second-1-what-overtook-a-restore.md)
- [sentry-1: no `vessel_dark` after a second pause](bugs/sentry-1-no-alarm-after-a-second-pause.md)
- [sentry-2: a follower remembered a fast clock for ever](bugs/sentry-2-a-follower-remembered-a-fast-clock.md)
- [sentry-3: a saved lockout was refused as `signature_used`](bugs/sentry-3-a-lockout-dated-by-an-unset-clock.md)
- [sentry-4: a fast clock's lockout and retraction starved in slow rounds](bugs/sentry-4-a-fast-clocks-lockout-starved.md)
- [sentry-5: a follower with a fast clock is called dark](bugs/sentry-5-a-fast-follower-is-called-dark.md)
- [steward-2: a survivor with no vote had not saved what it called final](bugs/steward-2-a-survivor-with-no-vote-saved-nothing.md)
- [steward-3: a node destroyed its key for one that was given to another member](bugs/steward-3-a-node-took-up-anothers-key.md)
- [steward-4a, steward-4b: a start on a broken disk ended the node, and a disk that hung and failed stayed unused](bugs/steward-4a-a-start-on-a-broken-disk.md)
- [streams-1: when a cut ended, a node deleted the only copy of what it had recorded in it](bugs/streams-1-the-only-copy-of-a-cut.md)
- [streams-2: new rules came in on a fleet that was rolled back](bugs/streams-2-new-rules-on-a-fleet-that-was-rolled-back.md)
- [streams-3: old readings after a broker's crash](bugs/streams-3-old-readings-after-a-brokers-crash.md)
- [streams-4: two fleets share a session](bugs/streams-4-two-fleets-share-a-session.md)
- [streams-5: after a refounding, the bridge skipped a final lockout](bugs/streams-5-a-stream-resumed-in-another-fleet.md)
- [streams-6: run again with its key, and "nothing was proposed"](bugs/streams-6-run-again-with-its-key.md)
- [streams-7: the record left out what an audit looks for](bugs/streams-7-what-an-audit-looks-for.md)
- [streams-8: a subscriber was never told of 10,001 deletions](bugs/streams-8-deletions-that-were-not-announced.md)
- [streams-9: messages dropped for want of room](bugs/streams-9-messages-dropped-for-want-of-room.md)
- [streams-10: one bit in a log's header lost all its saved writes at an upgrade](bugs/streams-10-one-bit-in-a-header.md)
- [streams-11: after damage, a slow clock had a node delete history that nobody held](bugs/streams-11-a-slow-clock-after-damage.md)
- [streams-12: history stands as the present](bugs/streams-12-history-stands-as-the-present.md)
- [streams-13: an insert into a full set was acknowledged and dropped](bugs/streams-13-an-insert-into-a-full-set.md)
- [tail-1 to tail-9: what a dark survivor could not bring, and what a hold hid](bugs/tail-1-what-a-tester-found-in-the-new-refounding.md)
- [tail-6: the formats had changed and their numbers had not](bugs/tail-6-new-formats-under-old-numbers.md)
- [tail-7: what a dark survivor can't prove is put in doubt](bugs/tail-7-what-can-not-be-proven-is-doubted.md)
- [Rules of boarding that no seed was held to](bugs/tests-1-rules-that-no-seed-was-held-to.md)
- [third-1 to third-5: one change of the register voided every restore](bugs/third-1-one-change-voided-every-restore.md)
- [third-3 and third-5: a stale dispatch took a crew off its turbine](bugs/third-3-a-stale-dispatch-took-a-crew-off.md)
- [third-6: a mark took away the unit that its own author had given](bugs/third-6-a-mark-took-its-authors-unit.md)
- [third-7: the fleet had the repeat, and a backup alone had the first](bugs/third-7-a-backup-alone-had-the-first.md)
- [third-8: an OPC UA folder of 2,500 long names was never followed](bugs/third-8-a-folder-of-long-names.md)
- [third-9: a flood of marks filled the disk](bugs/third-9-a-flood-of-marks.md)
- [third-10: a changed row voided a restored key, or a whole amendment](bugs/third-10-a-changed-row-voided-a-key.md)
- [tools-1: a lock gave up on its lockout, a moment before that came](bugs/tools-1-a-lock-gave-up-on-its-lockout.md)
- [tools-2: three more retractions that a refounding dropped](bugs/tools-2-more-retractions-that-a-refounding-dropped.md)
- [tools-3: a refounding dropped a restored survivor's pending lock, and said nothing](bugs/tools-3-a-restored-survivors-pending-lock.md)
- [tools-4: two kinds of restore brought back an old unit](bugs/tools-4-two-restores-that-brought-back-a-unit.md)
- [tools-5: history ended early, with no gap, if its node was restored between two pages](bugs/tools-5-history-ended-early-after-a-restore.md)
- [tools-7: after a refounding, a revocation overtook its person's lock](bugs/tools-7-a-revocation-overtook-a-lock.md)
- [tools-8: a backup and a second refounding that stopped with an error](bugs/tools-8-a-backup-and-a-refounding-that-stuck.md)
- [tools-9: a refounding brought back a former lockout, and a person's lock was refused](bugs/tools-9-a-former-lockout-came-back.md)
- [upkeep-1, upkeep-2b: a disk that hung raised no alarm, and in the end stopped retractions](bugs/upkeep-1-a-disk-that-hangs.md)
- [upkeep-2a: a node whose disk had failed or hung gave frozen readings as current](bugs/upkeep-2a-frozen-readings-beside-a-bad-disk.md)
- [upkeep-3: disks that ran short in turn deleted every copy of history](bugs/upkeep-3-short-disks-deleted-every-copy.md)
- [upkeep-4: a backup filled the node's disk](bugs/upkeep-4-a-backup-filled-the-disk.md)
- [upkeep-5: after damage, a fast clock deleted a node's history](bugs/upkeep-5-damage-and-a-fast-clock.md)
- [upkeep-6: an author whose new disk had filled showed what it had removed](bugs/upkeep-6-a-full-disk-could-not-join.md)
- [upkeep-7: a unit that a backup gave was lost if two new keys came before the lost branch](bugs/upkeep-7-a-unit-given-two-keys-ago.md)
- [upkeep-8: what a backup saved was undone if it got one more key before it had caught up](bugs/upkeep-8-a-backup-and-a-third-key.md)
- [upkeep-9: three more ways to a wrong unit](bugs/upkeep-9-more-wrong-units.md)
- [upkeep-10: a replaced machine saved `fleet/` readings under its first key's unit](bugs/upkeep-10-a-new-machines-first-unit.md)
- [upkeep-11: a stop amid a change of key was swallowed](bugs/upkeep-11-a-stop-amid-a-change-of-key.md)
- [upkeep-12: a full disk at a change of key ended the node](bugs/upkeep-12-a-full-disk-at-a-change-of-key.md)
- [upkeep-13: a token could not be revoked on a full disk](bugs/upkeep-13-no-revocation-on-a-full-disk.md)
- [upkeep-14: `join --via` ignored the next key](bugs/upkeep-14-join-ignored-the-next-key.md)
- [upkeep-15: a quota that SQLite met was not taken for a full disk](bugs/upkeep-15-a-quota-was-no-full-disk.md)
- [verdicts-1: a retraction was refused as `taken_back`](bugs/verdicts-1-a-retraction-was-refused-as-taken-back.md)
- [verdicts-2: a turbine was both safe to board and in alarm](bugs/verdicts-2-safe-to-board-and-in-alarm.md)
- [verdicts-3: a lost member's pending lockout beat the one with people on it](bugs/verdicts-3-a-lost-members-pending-lockout-won.md)
- [verdicts-4: a lock came before its lockout, and was refused](bugs/verdicts-4-a-lock-came-before-its-lockout.md)
- [verdicts-5: a survivor's pending lockout beat one that it had never heard of](bugs/verdicts-5-a-survivors-pending-lockout-won.md)
- [verdicts-6: with no register, a dark survivor's retraction was left out](bugs/verdicts-6-a-dark-survivors-retraction-was-left-out.md)
- [votes-1: a mention meant one thing to each half of the fleet](bugs/votes-1-a-mention-that-meant-two-things.md)
- [votes-2: a newcomer's signature spoilt the certificate that admitted it](bugs/votes-2-a-newcomer-spoilt-a-certificate.md)
- [votes-3: a false hint hid a fork, and halted the fleet](bugs/votes-3-a-false-hint-hid-a-fork.md)
- [votes-4: one draft of mentions took gigabytes](bugs/votes-4-mentions-without-end.md)
- [votes-5: a true event under a former key kept a new machine from voting](bugs/votes-5-an-event-under-a-former-key.md)
- [votes-6, disks-4: accusations that were carried into a new fleet discredited the honest](bugs/votes-6-accusations-carried-into-a-new-fleet.md)
- [votes-7: expelled members' keys shielded the next forker](bugs/votes-7-expelled-keys-shielded-the-next-forker.md)
- [votes-8: a forker put off its own expulsion](bugs/votes-8-a-forker-put-off-its-own-expulsion.md)
- [votes-9: a fork in padded sums had no proof](bugs/votes-9-a-fork-in-padded-sums.md)
- [votes-10: half of the fleet could not raise its floor](bugs/votes-10-floors-that-could-not-meet.md)
- [votes-11: forks that go unproven](bugs/votes-11-forks-that-go-unproven.md)
- [votes-12: liars' attestations crowded out the true ones](bugs/votes-12-attestations-crowded-out.md)
- [votes-13: an answer expanded each of its sums to a whole round](bugs/votes-13-an-answer-that-expanded.md)
- [votes-14: false hints made a node send wants of any length](bugs/votes-14-wants-on-a-liars-word.md)
- [votes-15: unread drafts piled up](bugs/votes-15-drafts-that-piled-up.md)
- [votes-16: a newcomer signed events of the epoch before it](bugs/votes-16-a-newcomer-signed-in-the-past.md)
- [votes-17: two liars could have an honest node push a false sum](bugs/votes-17-a-push-that-was-never-checked.md)
- [votes-18: every offer of orphans bought a reply](bugs/votes-18-replies-to-rumours.md)
- [votes-19: one liar's replays kept a roll call from ever ending](bugs/votes-19-replayed-words.md)
- [votes-20: two limits that the slow path lacked](bugs/votes-20-two-limits-that-the-slow-path-lacked.md)
- [votes-21: a forker of its stream that never fell quiet](bugs/votes-21-a-forker-that-never-fell-quiet.md)
- [votes-22: a story of a fork that had none](bugs/votes-22-a-story-of-a-fork-that-had-none.md)
- [votes-23: a damaged archive started 25 s late](bugs/votes-23-salvage-copied-the-signatures.md)
- [warden-1: a member that was named as lost could not bring what it had saved](bugs/warden-1-one-named-as-lost-could-not-adopt.md)
- [warden-2: a turbine's doubt was dropped if its position had been corrected](bugs/warden-2-a-corrected-position-dropped-a-doubt.md)
- [warden-3: `refound extend` and `adopt` failed between a node's two keys](bugs/warden-3-adopt-failed-between-two-keys.md)
- [warden-4: one member's card was taken as another's key](bugs/warden-4-a-card-taken-as-anothers-key.md)
- [warden-5: a restorer took a release from a key that it was putting in doubt](bugs/warden-5-a-revoked-key-signed-at-its-restorer.md)
- [warden-6: a refounding of vessels alone could never link](bugs/warden-6-a-refounding-of-vessels-alone.md)
- [What a cell says of a unit](bugs/what-a-cell-says-of-a-unit.md)
- [window-1, -2, -5: three things that overlooked a hold](bugs/window-1-what-overlooked-a-hold.md)
- [window-3, -4 and -6: three regressions of the bridges, and a unit that could not be decoded](bugs/window-3-three-regressions-of-the-bridges.md)
- [witness-1 (steward-1): behind a hung disk, a retraction waited for the archive](bugs/witness-1-a-retraction-waited-for-the-archive.md)
- [witness-2: with its tokens on a dead disk, a node took no retraction](bugs/witness-2-tokens-on-a-dead-disk.md)
- [witness-3: no `vessel_dark` just after a start or a pause](bugs/witness-3-no-alarm-just-after-a-start.md)
- [witness-4: agreed time stood still, and a stale release was granted](bugs/witness-4-agreed-time-stood-still.md)
- [A key was doubted after people had enrolled it again](bugs/a-key-doubted-after-it-was-enrolled-again.md)
- [A pause was taken for a hung disk](bugs/a-pause-taken-for-a-hung-disk.md)
- [A register as spreadsheets save it](bugs/a-register-as-spreadsheets-save-it.md)
- [A retraction by id was lost if it was ordered before its lockout](bugs/a-retraction-ordered-before-its-lockout.md)
- [A vessel was dark only at other vessels](bugs/a-vessel-dark-only-at-other-vessels.md)
- [Locks, passkeys, clocks and disks, tried by someone who wrote none of it](bugs/crews-work-tried-by-a-stranger.md)
- [Observed state's entries, attacked on real processes](bugs/observed-entries-under-storms.md)
- [A story judged resting by one reading](bugs/one-reading-of-a-resting-fleet.md)
- [Plants as they are in the field](bugs/plants-in-the-field.md)
- [Safe, with the source gone](bugs/safe-with-the-source-gone.md)
- [The tests that were replaced for 0.2.0](bugs/tests-that-were-replaced.md)
- [Three tests of refounding](bugs/three-tests-of-refounding.md)
- [Viewers with open streams shut every token out](bugs/viewers-shut-everyone-out.md)
- [The check from outside, on 0.2.0](bugs/the-check-from-outside-of-0.2.0.md)
- [An open log filled a small disk](bugs/an-open-log-filled-a-small-disk.md)
- [A restored node that was not live](bugs/a-restored-node-that-was-not-live.md)
- [A dead bridge's value was good again after a cut](bugs/a-dead-bridges-value-was-good-after-a-cut.md)
- [An alarm that went back, and the first outside check of lists and interests](bugs/interests-1-an-alarm-that-went-back.md)
- [review-1 to review-3: the tests that changed with the rounds](bugs/review-1-the-tests-that-changed-with-the-rounds.md)
- [starved-1: six digests after two minutes](bugs/starved-1-lag-or-divergence.md)
- [tally-1: the simulator counted as saved a batch that never was](bugs/tally-1-a-receipt-of-another-start.md)
- [A copy voted beside its original, and had the member expelled](bugs/a-copy-voted-beside-its-original.md)
- [A forker's unfit beat shut out its other](bugs/a-forkers-unfit-beat-shut-out-its-other.md)
- [A node stopped answering after a pause (open, cause unknown)](bugs/a-node-ended-after-a-pause.md)
- [A removed member missed its own removal](bugs/a-removed-member-missed-its-removal.md)
- [A paused node died in silence when its shell ended](bugs/a-paused-node-whose-shell-ended.md)
- [flooded-1: a liar's pages came slowly](bugs/flooded-1-a-liars-pages-came-slowly.md)
- [returns-25: a quick return could hide a fork](bugs/returns-25-a-quick-return-hid-a-fork.md)
- [review-4: a flaw that the model could not find](bugs/review-4-a-flaw-that-the-model-could-not-find.md)
- [Strangers, modems and a forger](bugs/networks-1-strangers-modems-and-a-forger.md)
- [trust-1: an honest relay was blamed for what it passed on trust](bugs/trust-1-an-honest-relay-was-blamed.md)
- [A node that came back fetched rounds that it already held](bugs/a-returner-fetched-rounds-that-it-held.md)
- [Four failures in the first whole run of the merged rounds](bugs/four-failures-of-the-merged-rounds.md)
- [twins-1: a twin's write was lost, and its member expelled](bugs/twins-1-no-one-digest-after-a-twin.md)
- [A start folded each run alone](bugs/a-start-folded-each-run-alone.md)
- [The console asked for a permit only once](bugs/a-permit-that-was-asked-for-once.md)
- ["Nobody's key", at a node that lagged](bugs/nobodys-key-at-a-node-that-lagged.md)
- [What is open in 0.2.0](bugs/open-in-0.2.0.md)
- [Two races in the check of writes](bugs/outside-29-two-races-in-the-check.md)
- [Planted bugs under the new rounds](bugs/outside-30-planted-bugs-under-the-new-rounds.md)
- [The last check of 0.2.0](bugs/outside-31-the-last-check-of-0.2.0.md)

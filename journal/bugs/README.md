# The journal of bugs

There is one entry for each bug, or for each hunt. It tells how the bug showed, its cause, its fix, its test and its cost.
An entry says *open*, or that a test is expected to fail, as of the day that it was written. Only [the known issues](../../docs/known-issues.md) say what is open now.
[The journal's first page](../README.md) has the design decisions.

## Found in 0.4.0

- [An OPC UA server's clock that was set as a session began dated every reading wrongly](in-0.4.0/a-clock-that-was-set-as-a-session-began.md)
- [Four gaps in the cures of the bridges](in-0.4.0/safe9-gaps-in-the-bridges-cures.md)
- [A NOT isolated report waited behind other nodes' backlogs](in-0.4.0/a-not-isolated-behind-a-backlog.md)
- [After a restart with a backlog, every node thought that the fleet was stuck](in-0.4.0/a-restart-with-a-backlog-left-every-node-stuck.md)
- [A release that only a minority cited before a stall was granted after its expiry](in-0.4.0/a-release-that-a-minority-cited-before-a-stall.md)
- [A motion that lapsed in a power cut was granted](in-0.4.0/a-motion-that-lapsed-in-a-power-cut.md)
- [Long after a reboot, a crash of the processes still counted as a reboot](in-0.4.0/a-crash-counted-as-an-old-reboot.md)
- [A request had expired as it was made](in-0.4.0/a-request-that-had-expired-as-it-was-made.md)
- [A node that had once jumped to a checkpoint refused the next jump for 60 rounds](in-0.4.0/a-node-that-had-jumped-would-not-jump-again.md)
- [A platform that was taken back from a forger was distrusted under its new key](in-0.4.0/a-forgers-successor-was-distrusted.md)
- [The lab could not tell a node that ended behind from a second order](in-0.4.0/the-lab-took-behind-for-two-orders.md)
- [A follower can wait over a minute for its verdict while a backlog is ordered](in-0.4.0/a-follower-waits-over-a-minute-for-its-verdict.md). *Open.*
- [connectors-1, record-5, console-control-1: a NOT isolated that began and ended while a node was away never paged there](in-0.4.0/connectors-1-a-not-isolated-that-a-node-missed.md)
- [connectors-2, operator-2: with a fast clock or a setting of the time, an old acknowledgement silenced the next NOT isolated](in-0.4.0/connectors-2-an-old-acknowledgement-and-a-wrong-clock.md)
- [connectors-3, record-6: an acknowledgement covered a person or a report that its signer never saw](in-0.4.0/connectors-3-an-acknowledgement-covered-the-unseen.md)
- [connectors-4: a NOT isolated at a cut-off node did not page if an earlier one was acknowledged](in-0.4.0/connectors-4-a-second-not-isolated-in-a-cut.md)
- [operator-7: a refounding dropped each NOT isolated that had ended unacknowledged](in-0.4.0/operator-7-a-refounding-dropped-ended-alarms.md)
- [safe9-1: a string did not protect a turbine that joined it](in-0.4.0/safe9-1-a-string-did-not-protect-a-turbine-that-joined-it.md)
- [safe9-2: any sheet finished a half-made string](in-0.4.0/safe9-2-any-sheet-finished-a-half-made-string.md)
- [safe9-3: a half-renamed string was locked out](in-0.4.0/safe9-3-a-half-renamed-string-was-locked-out.md)
- [safe9-5: a permit left out another part's warning](in-0.4.0/safe9-5-a-permit-left-out-another-parts-warning.md)
- [safe9-6: a permit outlasted a newcomer's proving](in-0.4.0/safe9-6-a-permit-outlasted-a-newcomers-proving.md)
- [week7-2: a live string was paged as ended, and no page named the live turbine](in-0.4.0/week7-2-a-live-string-was-paged-as-ended.md)
- [leads7-15, K28: a lock that was on a turbine with no report for under a second could page nobody](in-0.4.0/leads7-15-a-lock-of-under-a-second.md)
- [console-control-2: people whom the muster had on a turbine counted for nothing in its alarms](in-0.4.0/console-control-2-sighted-people-raised-no-alarm.md)
- [paging9-1: a person who went back onto a live turbine paged nobody](in-0.4.0/paging9-1-a-second-visit-to-a-live-turbine.md)
- [paging9-2: an old `close` signed for a later visit](in-0.4.0/paging9-2-an-old-close-signed-for-a-later-visit.md)
- [paging9-3: a NOT isolated in a cut pages no other node if its people have left](in-0.4.0/paging9-3-a-not-isolated-in-a-cut-whose-people-left.md). *Open.*
- [paging9-4: a crew's dispatch hid a sighting on a live turbine](in-0.4.0/paging9-4-a-dispatch-hid-a-sighting.md)
- [paging9-5: a NOT isolated on a joined turbine with no lockout paged nobody](in-0.4.0/paging9-5-a-not-isolated-on-a-joined-turbine-with-no-lockout.md)
- [paging9-6: in a cut, a second NOT isolated on a joined turbine paged nobody](in-0.4.0/paging9-6-a-second-report-on-a-joined-turbine-in-a-cut.md)
- [paging9-7: an incident's rank fell, and a new lock then paged nobody](in-0.4.0/paging9-7-an-incidents-rank-fell.md)
- [paging9-8: under rules 8, a node that was away pages for what has been signed for](in-0.4.0/paging9-8-a-node-that-was-away-pages-for-what-was-signed.md). *Open.*
- [console-control-8: an unacknowledged NOT isolated had no banner once it had ended](in-0.4.0/console-control-8-no-banner-for-an-ended-alarm.md)
- [guards-5: many stops of a large group held up a NOT isolated for 20 s](in-0.4.0/guards-5-many-stops-held-up-a-not-isolated.md)
- [K30: after a power cut of the fleet, nobody was told that crews might be overdue](in-0.4.0/K30-overdue-after-a-power-cut.md)
- [A manual report gave permits beside a running plant](in-0.4.0/a-manual-report-stood-in-for-a-plant.md)
- [A running turbine's NOT isolated vanished when it was locked out](in-0.4.0/a-lockout-hid-its-plants-bar.md)
- [A controller ashore could not countersign a proving](in-0.4.0/a-controller-ashore-could-not-countersign.md)
- [Part of a string was locked out as the whole, and got a permit](in-0.4.0/half-a-string-was-safe.md)
- [A turbine left its string by a change that did not say so](in-0.4.0/a-turbine-left-its-string-unseen.md)
- [An old sheet undid every change since its export](in-0.4.0/an-old-sheet-undid-changes.md)
- [A name that could mean two groups stopped only one](in-0.4.0/a-name-of-two-groups.md)
- [A crew was cleared while its lock was on another part of its string](in-0.4.0/a-crew-cleared-with-a-lock-on-its-string.md)
- [`board` gave a permit while its node held the crew's lock-offs](in-0.4.0/a-permit-for-a-lock-that-was-coming-off.md)
- [`withdraw --clear` always failed, and `--lock-off` withdrew for one person only](in-0.4.0/withdrawals-by-name.md)
- [A repeated lock or stop was `final`, and nothing stood](in-0.4.0/a-repeated-key-after-its-end.md)
- [The offline checkers dropped NO PLANT IS HEARD, and believed an edited time](in-0.4.0/offline-checkers-believed-an-edit.md)
- [A lock that waited in a cut was `too_old` after its signer's work elsewhere](in-0.4.0/signatures-overtaken-at-another-node.md)
- [A refounding lost a stop, or the ties of a string](in-0.4.0/a-refounding-lost-stops-and-strings.md)
- [Setting the time missed deadlines that were extended or held](in-0.4.0/deadlines-that-set-time-missed.md)
- [operator8-1: a later part of `register apply` undid what others had changed meanwhile](in-0.4.0/operator8-1-a-later-part-undid-a-change.md)
- [operator8-5, 7 and 9: two slips in setting the time, and a resume on a full disk](in-0.4.0/operator8-5-7-9-around-setting-the-time.md)
- [clients8-9 and 11: a boarding that failed left locks unnamed](in-0.4.0/clients8-9-11-a-boarding-left-locks-unnamed.md)
- [crews-1, crews-2: an open permit said that a lock was off while it was on, and on after it had come off](in-0.4.0/crews-1-an-open-permit-misstated-its-lock.md)
- [crews-3: a permit said "Board by" to a person with no lock on](in-0.4.0/crews-3-a-permit-with-no-lock.md)
- [crews-4: a signed boarding was called unsigned or failed, and its lock then went on](in-0.4.0/crews-4-a-signed-boarding-was-called-unsigned.md)
- [crews-5: a phone said "Safe to board" of the turbine that its owner had called NOT isolated](in-0.4.0/crews-5-safe-beside-ones-own-not-isolated.md)
- [crews-6: "not isolated" was shown for an isolated turbine with no crew](in-0.4.0/crews-6-not-isolated-of-an-isolated-turbine.md)
- [crews-7: a NOT isolated on one part of a group was shown as said of each part](in-0.4.0/crews-7-a-report-shown-on-the-wrong-part.md)
- [crews-8: a partly released group looked whole, and took a new crew](in-0.4.0/crews-8-a-partly-released-group-looked-whole.md)
- [crews-9 to crews-11: smaller faults of a phone](in-0.4.0/crews-9-smaller-faults-of-a-phone.md)
- [outside7-1: a sheet's column of groups was ignored, so a string was locked out without one of its turbines](in-0.4.0/outside7-1-a-column-of-groups-was-ignored.md)
- [outside7-7: an exported people.csv did not survive ordinary editing](in-0.4.0/outside7-7-exported-people-did-not-survive-editing.md)
- [record8-2: after a crash, a release that was granted late read as granted in time](in-0.4.0/record8-2-a-late-release-read-as-timely.md)
- [ledger-1, K29, C6: revoking a key made an old drill account for everyone](in-0.4.0/ledger-1-a-drill-accounts-for-a-fire.md)
- [ledger-5, K18, B4: a lock that waited in a stall did not undo a sighting](in-0.4.0/ledger-5-a-lock-dated-before-a-sighting.md)
- [ledger-6: a roll call from a cut vanished if its starter had been removed](in-0.4.0/ledger-6-a-roll-call-whose-key-had-ended.md)
- [ledger-7: a taking back on an empty disk left its person accounted for](in-0.4.0/ledger-7-a-taking-back-on-an-empty-disk.md)
- [operator-1, K36: setting the time accounted for missing people](in-0.4.0/operator-1-setting-the-time-accounts-for-people.md)
- [operator-5, console-control-9: the muster ignored holds, and a dispatch undid no sighting](in-0.4.0/operator-5-the-muster-ignored-holds.md)
- [operator-6: a key in doubt could account for people and end a roll call](in-0.4.0/operator-6-a-key-in-doubt-declared.md)
- [operator-7: a refounding dropped the roll call of a newcomer](in-0.4.0/operator-7-a-refounding-dropped-a-roll-call.md)
- [operator-8, record-4, C18: a muster that was not whole did not say so](in-0.4.0/operator-8-a-muster-that-was-not-whole.md)
- [operator8-3: moving the signing page deleted a roll call and a taking back](in-0.4.0/operator8-3-a-signing-page-that-moved.md)
- [leads7-7, B3: a drill in a cut answered a later emergency](in-0.4.0/leads7-7-a-drill-in-a-cut.md)
- [guards-1: a second signature of one draft split the count](in-0.4.0/guards-1-a-second-signature.md)
- [guards-3: telemetry or one person left no room for a roll call](in-0.4.0/guards-3-no-room-for-a-roll-call.md)
- [guards-4: a taking back that was dated ahead kept every node from sighting its person](in-0.4.0/guards-4-a-taking-back-dated-ahead.md)
- [console-control-3: a filter that could not be seen hid the missing](in-0.4.0/console-control-3-a-filter-out-of-sight.md)
- [leads7-1: a second controller's `true` gave permits for a running turbine](in-0.4.0/leads7-1-a-second-controllers-true.md)
- [leads7-3: a `false` that was lost, or of bad quality, left no sign](in-0.4.0/leads7-3-what-hid-a-false-from-a-proving.md)
- [leads7-5: a `true` that was not the turbine's own gave a permit](in-0.4.0/leads7-5-a-true-that-was-not-the-turbines-own.md)
- [leads7-10: a NOT isolated by a lockout's id was lost at a vessel that was behind](in-0.4.0/leads7-10-a-not-isolated-by-an-id-that-was-missed.md)
- [outside7-8: the OPC UA bridge was deaf while it looked through a crowded folder](in-0.4.0/outside7-8-a-crowded-folder.md)
- [outside7-9: a bridge never reached a host whose first address was dead](in-0.4.0/outside7-9-a-dead-first-address.md)
- [guards-2: a signed NOT isolated left many turbines of a large group unbarred](in-0.4.0/guards-2-a-signed-not-isolated-for-a-large-group.md)
- [K8: a former platform objected for only 16 turbines](in-0.4.0/k8-more-objections-than-a-heartbeat-holds.md)
- [record8-1: one crash beside a node with interests erased saved `fleet/` values at every node](in-0.4.0/record8-1-a-crash-erased-shared-values.md)
- [operator8-12, operator8-13: a survivor that held a lost newcomer's telemetry crashed, or gave it as another's](in-0.4.0/operator8-12-a-survivor-with-a-lost-newcomers-telemetry.md)
- [state-1, state-6: pages lacked a member's updates with no warning](in-0.4.0/state-1-a-shared-key-vanished-at-a-returning-vessel.md)
- [state-2, state-9: a value that a crowd's write had replaced came back as sure](in-0.4.0/state-2-a-replaced-value-came-back-as-sure.md)
- [state-3, record-2, record-4, K24: history, exports and the muster took silence for proof](in-0.4.0/state-3-history-lacked-updates-and-listed-no-gap.md)
- [state-4: a start on a slow clock dated a write into an exported span](in-0.4.0/state-4-a-slow-clock-dated-a-write-into-an-exported-span.md)
- [state-5, state-10, state-11: old values stayed good at a node that had been told better](in-0.4.0/state-5-old-values-stayed-good-at-a-node-that-knew-better.md)
- [state-7: a trend counted a backfill's readings twice](in-0.4.0/state-7-a-trend-counted-a-backfill-twice.md)
- [state-8: an export gave a reading the unit of a key that had been deleted](in-0.4.0/state-8-an-export-gave-a-deleted-unit.md)
- [state-12: history was never fetched from four hops away](in-0.4.0/state-12-history-stopped-at-three-hops.md)
- [record-1, K11: an alarm that only a node with interests held was shown as sure, and then lost](in-0.4.0/record-1-an-alarm-that-only-one-vessel-held.md)
- [K13: a thief of a removed member's key hid the saved values (mended in part)](in-0.4.0/K13-a-thief-hid-a-removed-members-values.md)
- [K21: a doubled add was sure until its author had met both disks (mended in part)](in-0.4.0/K21-a-doubled-add-was-shown-as-sure.md)
- [K31: a fast clock's old reading passed for fresh where its author could not be asked](in-0.4.0/K31-a-fast-clocks-reading-passed-for-fresh.md)
- [clients8-2: a node's own certificate could be trusted only if it was self-signed](in-0.4.0/clients8-2-a-nodes-own-certificate-from-an-authority.md)
- [clients8-3: with the machine's authorities, a slow clock stopped every NOT isolated](in-0.4.0/clients8-3-the-machines-authorities-on-a-slow-clock.md)
- [clients8-4: a command that could not print sent no NOT isolated and no stop](in-0.4.0/clients8-4-a-command-whose-log-is-full.md)
- [clients8-13: nothing warned of the end of an intermediate certificate](in-0.4.0/clients8-13-an-intermediate-certificate-ends.md)
- [connectors-5: a page that failed once went behind every other post](in-0.4.0/connectors-5-a-failed-page-went-last.md)
- [connectors-6: through Alertmanager, a second NOT isolated paged ten minutes late](in-0.4.0/connectors-6-a-second-page-through-alertmanager.md)
- [connectors-7: some alerts in Alertmanager fired for a year](in-0.4.0/connectors-7-alerts-that-never-ended.md)
- [outside7-2: a notifier on an unset clock paged nobody](in-0.4.0/outside7-2-a-notifier-on-a-wrong-clock.md)
- [outside7-3: nobody was told that a notifier was blind](in-0.4.0/outside7-3-nobody-heard-of-a-blind-notifier.md)
- [outside7-4: the notifier ignored Retry-After, and sent in bursts](in-0.4.0/outside7-4-the-notifier-ignored-rate-limits.md)
- [outside7-5: HTTPS_PROXY captured a plain HTTP webhook](in-0.4.0/outside7-5-a-proxy-for-another-scheme.md)
- [outside7-6: a notifier that could not deliver looked sound until the first alarm](in-0.4.0/outside7-6-a-notifier-failed-at-the-first-alarm.md)
- [leads7-14, C7, console-control-5: a bridge that never came back, or a failed disk, was no concern](in-0.4.0/leads7-14-no-concern-for-a-lost-bridge-or-disk.md)
- [guards-6: a telemetry client could stop a node from asking for health reports](in-0.4.0/guards-6-a-client-stopped-the-health-reports.md)
- [week7-8: nobody ashore was warned of the end of a vessel's certificate](in-0.4.0/week7-8-a-vessels-certificate-ends-unseen.md)
- [B28: a node with interests had a concern a whole period late](in-0.4.0/B28-a-concern-came-a-period-late.md)
- [clients8-1: the MQTT bridge acknowledged retained readings and dropped them](in-0.4.0/clients8-1-retained-readings-were-dropped.md)
- [Eight readings were missing after a broker was killed](in-0.4.0/readings-missing-after-a-broker-was-killed.md)
- [clients8-5: a removal elsewhere untied a shared set from its bridge](in-0.4.0/clients8-5-a-removal-untied-a-set.md)
- [clients8-6: an earlier removal wiped out an alarm that the plant had repeated](in-0.4.0/clients8-6-a-repeated-alarm-was-not-written.md)
- [clients8-7: an alarm message with a timestamp was dropped](in-0.4.0/clients8-7-an-alarm-with-a-timestamp.md)
- [clients8-8: a Sparkplug backlog passed for the present value](in-0.4.0/clients8-8-a-sparkplug-backlog.md)
- [clients8-10: picked fields stayed good after `offline`, and turned bad after another field's change](in-0.4.0/clients8-10-fields-beside-other-messages.md)
- [clients8-12: a resumed stream left a stale value as good](in-0.4.0/clients8-12-a-stream-resumed-amid-a-burst.md)
- [leads7-16: an old or bad reading passed under `ts` or `status`](in-0.4.0/leads7-16-other-names-for-time-and-quality.md)
- [An empty text replaced a number as good](in-0.4.0/an-empty-text-replaced-a-number.md)
- [week7-7: after a restore, history called everything since the backup missing](in-0.4.0/week7-7-a-gap-back-to-the-backup.md)
- [K19: a lost Sparkplug birth went unnoticed for an hour](in-0.4.0/k19-a-lost-birth-for-an-hour.md)

## Found in 0.3.0

- [An acknowledgement covers the next alarm at a node that missed the first](in-0.3.0/an-acknowledgement-covers-the-next-alarm.md)
- [A backup that spans a change of key had no usable key](in-0.3.0/a-backup-that-spans-a-change-of-key.md)
- [A case restarted a node that had not yet ended](in-0.3.0/a-case-restarted-a-node-that-had-not-ended.md)
- [A case of refounding raced its own stall](in-0.3.0/a-case-that-raced-its-own-stall.md)
- [A command was refused just after its fleet got a register](in-0.3.0/a-command-ahead-of-a-new-register.md)
- [A dead bridge's values were good again after their node's restart](in-0.3.0/a-dead-session-after-a-restart.md)
- [A change of the register could be half signed, and never completed](in-0.3.0/a-draft-with-no-room-for-its-signatures.md)
- [A `false` that a change of the site loses](in-0.3.0/a-false-that-a-change-of-site-loses.md)
- [A node that jumps to a second order is live on it for a moment](in-0.3.0/a-jump-to-a-second-order.md)
- [One simulated fleet in a thousand stalls: one case had no path at all](in-0.3.0/a-stall-with-no-path.md)
- [A burst of motions, and a node that comes back](in-0.3.0/a-burst-of-motions.md)
- [A word counted between two repeats of a plant's `false`](in-0.3.0/a-word-between-two-falses.md)
- [A bridge that was killed retracts a running turbine once more](in-0.3.0/a-killed-bridge-retracts-once-more.md)
- [The stewards could write a revoked key again from an old sheet](in-0.3.0/a-revoked-key-from-an-old-sheet.md)
- [A saved update can stay on one disk for over half a minute in a fade](in-0.3.0/a-saved-update-on-one-disk-for-over-half-a-minute.md)
- [console-25: a search of the record was incomplete, and said that it was whole](in-0.3.0/console-25-a-search-that-was-not-whole.md)
- [console-26: a barred turbine with no lockout could not be seen](in-0.3.0/console-26-a-bar-with-no-lockout-was-hidden.md)
- [console-27: a permit that nobody had seen was said to have changed](in-0.3.0/console-27-a-permit-ahead-of-its-page.md)
- [console-28: the checker called a fresh permit too old](in-0.3.0/console-28-a-fresh-permit-was-too-old.md)
- [Five ways in which the MQTT bridge's connections failed its plant](in-0.3.0/mqtt-connections-that-lose-a-false.md)
- [Nine of 2,500 fresh stories of boarding failed](in-0.3.0/nine-fresh-stories-of-boarding-fail.md)
- [outside-11: a SCADA client that sent its issuer's certificate could never be trusted](in-0.3.0/outside-11-a-scada-client-with-a-chain.md)
- [outside-4: a whole write was dropped with its connection](in-0.3.0/outside-4-a-write-was-dropped-with-its-connection.md)
- [outside-9: a configured address that the machine lacked took the node out of the fleet](in-0.3.0/outside-9-an-address-that-the-machine-lacks.md)
- [Sound passkey signatures were refused for their layout](in-0.3.0/passkeys-in-other-layouts.md)
- [The upgrade from 0.3.0 ends each `unheeded` alarm](in-0.3.0/the-upgrade-ends-unheeded-alarms.md)
- [A recovering author passed for whole](in-0.3.0/a-recovering-author-passed-for-whole.md)
- [A guest was asked for signs only by chance](in-0.3.0/a-guest-was-asked-for-signs-by-chance.md)
- [An export missed the outage of keys whose names were dropped](in-0.3.0/an-outage-whose-keys-lost-their-names.md)
- [Three simulated fault stories had no slack](in-0.3.0/three-stories-with-no-slack.md)
- [Two faults of metered nodes](in-0.3.0/two-faults-of-metered-nodes.md)
- [Two known issues of the ledger that are limits](in-0.3.0/two-limits-of-the-ledger.md)
- [week-28: in a cut, a command refused a turbine's name](in-0.3.0/week-28-a-name-in-a-cut.md)
- [The console missed a quick verdict](in-0.3.0/the-console-missed-a-quick-verdict.md)

## Found in 0.2.0

The bugs that were found in release 0.2.0 and in its cures are in [a folder of their own](in-0.2.0).

## Found before 0.2.0

- [a3: a passkey signs blind](a3-a-passkey-signs-blind.md)
- [a5: a liar with a retired key can replace what that key had saved](a5-a-thief-of-a-retired-key.md)
- [a7: an honest witness's claim is given up after about 15 s](a7-a-claim-that-is-never-made-good.md)
- [a8: one token pushed out another's idempotency keys](a8-one-token-pushed-out-anothers-keys.md)
- [a15: a proposal older than a thousand starts](a15-a-proposal-older-than-a-thousand-starts.md)
- [a20: a greedy token stopped an honest one](a20-a-greedy-token-stopped-an-honest-one.md)
- [a22: a follower misses its minute at full size](a22-a-follower-misses-its-minute-at-full-size.md)
- [a23: liars outrun a follower](a23-liars-outrun-a-follower.md)
- [a32: a branch that an island takes late in a cut](a32-a-branch-that-an-island-takes-late.md)
- [a33: two attestations failed to meet one time in fifty](a33-two-attestations-that-failed-to-meet.md)
- [a34: a forked stream with no batches between its halves](a34-a-stream-fork-with-no-batches-between.md)
- [a35: a retired key convicts a forker and a thief's victim, or neither](a35-a-retired-key-convicts-both-or-neither.md)
- [a36: a rollback that nothing shows](a36-a-rollback-that-nothing-shows.md)
- [a39: the OPC UA bridge's RSA leaked timing](a39-rsa-that-leaks-timing.md)
- [a43: two planted bugs that no test caught](a43-two-planted-bugs-that-no-test-caught.md)
- [A new key signs for the old](a-new-key-signs-for-the-old.md)
- [audit-1: a bare value of a shared key brought back the unit of a value that had lost](audit-1-the-unit-of-a-value-that-lost.md)
- [audit-2: after a new key, history lost a reading's unit, and a trend mixed two under one name](audit-2-history-lost-a-unit.md)
- [audit-3: a repeat got 422 once the register had dropped a name in it](audit-3-a-repeat-after-a-name-was-dropped.md)
- [audit-4: while an author was out of reach, history and trends said that nothing was missing](audit-4-an-absent-author-left-no-gap.md)
- [audit-5: one token took all of a node's room for keys by `remove`](audit-5-removals-took-all-the-room.md)
- [audit-6: a unit that a new key took away stayed, if the old key's last write was lost](audit-6-a-unit-outlived-its-removal.md)
- [audit-8: after a second new key, half of a batch showed](audit-8-half-of-a-batch-after-a-second-new-key.md)
- [audit-9: a backup's unit came back if its node got a new key before it had caught up](audit-9-a-backups-unit-across-a-new-key.md)
- [bridges-1: the MQTT bridge went deaf behind a retraction that it owed](bridges-1-deaf-behind-a-retraction-that-is-owed.md)
- [bridges-2: one large or odd OPC UA variable stopped all readings of its source](bridges-2-one-odd-variable-stopped-its-source.md)
- [bridges-3: after a missed Sparkplug birth, one metric's values were saved under another's key](bridges-3-old-aliases-after-a-missed-birth.md)
- [bridges-4: a Sparkplug template's historical value replaced the live one](bridges-4-a-templates-history-stood-as-live.md)
- [bridges-5: the Sparkplug bridge showed 5 MW as 5 kW](bridges-5-sparkplug-kept-old-units.md)
- [bridges-6: an OPC UA subscriber went on seeing `Free` after the node had died](bridges-6-a-subscriber-kept-a-dead-nodes-free.md)
- [bridges-7: a bridge called a turbine free once its name had left the register](bridges-7-a-renamed-turbine-stayed-free.md)
- [bridges-8: a bridge's "isolated" arrived after its node had given it up](bridges-8-a-word-that-outlived-its-bridge.md)
- [bridges-10: four smaller faults of the bridge and the API](bridges-10-four-smaller-faults.md)
- [bridges-11: the console dated a touch by when the finger lifted](bridges-11-a-touch-dated-by-its-lift.md)
- [bridges-12: nobody was paged for a retraction that only a cut-off platform knew of](bridges-12-no-page-for-a-retraction-in-a-cut.md)
- [bridges-13: `tidewatch sign` exited as refused while its draft stayed open](bridges-13-sign-said-refused-of-an-open-draft.md)
- [bridges-14: a value that a bridge dropped left the one before it `good`](bridges-14-a-dropped-value-left-the-old-one-good.md)
- [check-1: a replaced machine held its old key's proposals for ever](check-1-a-replaced-machine-held-its-own-for-ever.md)
- [check-4: a flood of telemetry filled the disk, and lockouts stopped with it](check-4-a-flood-outran-the-measuring.md)
- [check-5: an expulsion names members that it did not expel](check-5-an-expulsion-names-too-many.md)
- [check-6: a repeated retraction went unanswered at a change of key](check-6-a-retraction-went-unanswered.md)
- [check-7: a withdrawal was told that a pending decision was ordered first](check-7-too-late-for-what-was-pending.md)
- [check-8: planted bugs that no test caught](check-8-planted-bugs-that-no-test-caught.md)
- [check-9: a node with an empty disk and an unset clock turns a lockout away](check-9-an-unset-clock-turns-a-lockout-away.md)
- [clients-1: the MQTT bridge dropped NOT isolated for a turbine that it did not know](clients-1-a-retraction-of-a-turbine-that-the-bridge-did-not-know.md)
- [clients-2: a platform with a full disk turned away NOT isolated](clients-2-a-retraction-on-a-full-disk.md)
- [clients-3: the bridges wrote a backup's readings over newer ones](clients-3-a-backups-readings-written-back.md)
- [clients-4: no alarm for a retraction in a cut, or for a removal](clients-4-no-alarm-for-a-retraction-in-a-cut.md)
- [clients-5: an OPC UA source that was off rewrote other writers' readings](clients-5-a-source-marked-others-readings-stale.md)
- [clients-6: a new message was taken for a replay](clients-6-a-new-message-taken-for-a-replay.md)
- [clients-7: two OPC UA variables shared a key](clients-7-two-variables-shared-a-key.md)
- [clients-8: the OPC UA bridge took a removal for its own retraction](clients-8-a-removal-taken-for-the-bridges-retraction.md)
- [clients-9: another person's request under a used idempotency key was told "final"](clients-9-anothers-request-under-a-used-key.md)
- [clients-10: a command said REFUSED of a request that was still open](clients-10-refused-and-still-open.md)
- [clients-11: a bookmark stopped retractions](clients-11-a-bookmark-stopped-retractions.md)
- [clients-12: a null left its value good](clients-12-a-null-left-its-value-good.md)
- [clients-13: a Sparkplug birth lost its live value](clients-13-a-birth-lost-its-live-value.md)
- [connectors-1: what a backup saved was hidden for good by a key that it never had](connectors-1-a-backup-that-lacks-the-new-key.md)
- [connectors-7: a deleted key's unit came back from a backup, at a node that had had a new key](connectors-7-a-deleted-keys-unit-after-a-new-key.md)
- [connectors-8: after two new keys, a reading got its first key's age limit back](connectors-8-an-age-limit-of-the-first-key.md)
- [connectors-11: a repeat that was undone left its unit on the next reading](connectors-11-a-repeat-left-its-unit.md)
- [console-1: a liar kept a dead vessel heard](console-1-a-liar-kept-a-dead-vessel-heard.md)
- [console-2: a permit of a replaced roster](console-2-a-permit-of-a-replaced-roster.md)
- [console-3: *More* went on saying "Lock on"](console-3-more-went-on-saying-lock-on.md)
- [console-4: a permit over the alarm](console-4-a-permit-over-the-alarm.md)
- [console-5: a double tap cleared a crew](console-5-a-double-tap.md)
- [console-6: "Nothing is proposed", of a final override](console-6-nothing-is-proposed-of-a-final-override.md)
- [console-7: `overdue` fell silent in a cut](console-7-overdue-fell-silent-in-a-cut.md)
- [console-8: a vessel taken from the register](console-8-a-vessel-taken-from-the-register.md)
- [console-9: a liar could still put off `vessel_dark`, or raise it](console-9-signs-of-life-doled-out.md)
- [console-10: a double tap on a busy phone cleared a crew](console-10-a-double-tap-on-a-busy-phone.md)
- [core-1: the history of a deleted `fleet/` key was empty, with no gap](core-1-a-deleted-shared-key-left-no-gap.md)
- [core-2: after a new key and a restart, a reading got back its retired key's unit](core-2-a-former-keys-unit-came-back.md)
- [core-3: entries that were agreed before they were made](core-3-agreed-before-it-was-made.md)
- [core-4: a saved lockout vanished after 32 starts of its author](core-4-a-lockout-lost-to-thirty-two-starts.md)
- [core-5: an old volume that came back replaced newer saved writes](core-5-an-old-volume-comes-back.md)
- [core-6 (operator-3): after a backup was copied over a node's folder, history gave updates twice](core-6-a-log-put-back-beside-later-segments.md)
- [core-7: a unit or an age limit that had been taken away came back from a backup](core-7-a-unit-comes-back-from-a-backup.md)
- [core-8: an admitted member on an empty disk took no lockout](core-8-an-admitted-member-took-no-lockout.md)
- [core-9: the API took one reading away from a retraction](core-9-a-retraction-lost-a-reading.md)
- [core-10: a retraction by the id of a lockout that had ended was refused](core-10-a-retraction-by-an-ended-id.md)
- [core-11: a request that was too large to withdraw](core-11-too-large-to-withdraw.md)
- [core-12: history gave updates twice if its oldest segment expired between two pages](core-12-a-segment-expired-between-two-pages.md)
- [disks-1: two power cuts at the end of an epoch stopped the fleet for ever](disks-1-two-power-cuts-at-the-end-of-an-epoch.md)
- [disks-3 (outside-5): a node that was killed amid its change of key never started again](disks-3-killed-amid-a-change-of-key.md)
- [disks-5: one flipped bit in the archive had a live node deny final decisions](disks-5-an-index-that-misleads.md)
- [disks-7 (outside-3): a saved proposal vanished with its author's key](disks-7-a-proposal-vanished-with-its-key.md)
- [disks-8: final decisions were called unknown or pending while history was fetched](disks-8-denied-while-history-is-fetched.md)
- [disks-9: a proposal was acknowledged in a log whose name was never flushed](disks-9-a-name-that-was-never-flushed.md)
- [disks-10: a backup of a busy node lost history, and left out the archive of a former fleet](disks-10-a-backup-of-a-busy-node.md)
- [disks-11: one failed read deleted a node's own history](disks-11-one-failed-read.md)
- [disks-12 (outside-14, a16): calls got no answer while a node started itself again](disks-12-a-port-that-closed-for-a-start.md)
- [disks-13 (a17): status and metrics waited for other threads](disks-13-status-behind-a-stuck-thread.md)
- [disks-14, items 1 and 2: stuck until a person comes](disks-14-a-flipped-format-and-a-lost-proposal.md)
- [disks-14, item 3: an adoption that was killed could not be run again](disks-14-an-adoption-that-was-killed.md)
- [disks-15: a liar's copy could put words in another's mouth, or take a keeper's memory and time](disks-15-a-liars-copy.md)
- [disks-16: one liar among the keepers could stop a node from ever sharing its history](disks-16-a-keeper-that-holds-its-place.md)
- [disks-17: an author that came back on another disk had its keepers destroy what it had lost](disks-17-copies-that-their-author-destroyed.md)
- [disks-18: a retired key reached the next key's proposals](disks-18-a-retired-key-reached-the-next-keys-proposals.md)
- [disks-19: a removed member's proposal stayed pending for ever](disks-19-a-removed-members-proposal-stayed-pending.md)
- [disks-20: a refounding misses what a survivor with a failed disk had called final](disks-20-a-survivor-that-could-not-save.md)
- [disks-21: `doctor` passed a disk that refused telemetry](disks-21-doctor-passed-a-disk-that-refused-telemetry.md)
- [doctor-1: a follower was told to wait](doctor-1-a-follower-was-told-to-wait.md)
- [drawn-1 and drawn-2: an element came back after a repeated deletion and a restore](drawn-1-an-element-came-back-after-a-repeated-deletion.md)
- [edges-1: a broker brings back an old word](edges-1-a-broker-brings-back-an-old-word.md)
- [edges-2: a restarted bridge overrules an operator](edges-2-a-restarted-bridge-overrules-an-operator.md)
- [edges-3: subscribers frozen by a clock](edges-3-subscribers-frozen-by-a-clock.md)
- [edges-4: a retraction dropped as malformed](edges-4-a-retraction-dropped-as-malformed.md)
- [edges-5: a retraction never proposed](edges-5-a-retraction-never-proposed.md)
- [edges-7: a stolen key answered old dials](edges-7-a-stolen-key-answered-old-dials.md)
- [edges-8: a handshake aborts the bridge](edges-8-a-handshake-aborts-the-bridge.md)
- [edges-9: refusals of megabytes](edges-9-refusals-of-megabytes.md)
- [edges-10: oversized texts wedge the bridge](edges-10-oversized-texts-wedge-the-bridge.md)
- [edges-11: one large answer shut out every token](edges-11-one-large-answer.md)
- [edges-12: a saved lock-off was "no such draft"](edges-12-a-saved-lock-off-was-no-such-draft.md)
- [edges-13: a revoked token went on](edges-13-a-revoked-token-went-on.md)
- [edges-14: "no lockout", of a locked turbine](edges-14-no-lockout-of-a-locked-turbine.md)
- [edges-15: escape codes in the CSV](edges-15-escape-codes-in-the-csv.md)
- [edges-15: overlapping mappings, and a logged password](edges-15-overlapping-mappings-and-a-logged-password.md)
- [edges-16: an old word names a new retraction](edges-16-an-old-word-names-a-new-retraction.md)
- [edges-17: an operator's retraction is taken for the bridge's own](edges-17-an-operators-retraction-taken-for-the-bridges.md)
- [edges-18: a retraction that the bridge passed over](edges-18-a-retraction-that-the-bridge-passed-over.md)
- [edges-19: an old word counts for a lockout that a refounding makes again](edges-19-an-old-word-for-a-lockout-that-is-made-again.md)
- [edges-20: a silent plant stayed isolated](edges-20-a-silent-plant-stayed-isolated.md)
- [edges-21: a bridge went deaf behind other platforms' words](edges-21-deaf-behind-other-platforms-words.md)
- [edges-22: a name that fits no topic stopped the bridge](edges-22-a-name-that-fits-no-topic.md)
- [edges-23: a mark was never written, and a dead sensor ended as good](edges-23-a-mark-that-was-never-written.md)
- [edges-24: a command said refused, though its first try was final](edges-24-refused-though-its-first-try-was-final.md)
- [edges-25: the example edge node's death was ignored](edges-25-the-examples-death-was-ignored.md)
- [edges-26: a bridge that was stuck said that it listened](edges-26-a-stuck-bridge-said-that-it-listened.md)
- [edges-27: a turbine stayed safe to board though its bridge was dead](edges-27-safe-to-board-with-a-dead-bridge.md)
- [edges-28: a waiting null marked a later reading, and a refused one cancelled it](edges-28-a-waiting-null-and-a-later-reading.md)
- [edges-29: a mark brought back a deleted key](edges-29-a-mark-brought-back-a-deleted-key.md)
- [edges-30: a mark that moved kept the old value's unit](edges-30-a-moved-mark-kept-its-unit.md)
- [edges-31: the bridge reconnected for ever to a broker that retains nothing](edges-31-a-broker-that-retains-nothing.md)
- [edges-32: the case of edges-22 could not fail](edges-32-a-case-that-could-not-fail.md)
- [edges-33: a draft was signed after its `expires_at`](edges-33-a-draft-signed-after-its-expiry.md)
- [edges-34: a trend's CSV did not say that units were mixed](edges-34-mixed-units-in-a-csv.md)
- [eras-1 to eras-6: faults of taking a repeat out by its place, and of marking a hidden value](eras-1-faults-of-taking-a-repeat-out-by-its-place.md)
- [eras-7 to eras-9: three more ways in which a repeat on a backup lost a write](eras-7-a-repeat-on-a-backup.md)
- [feeds-1: a retired key's last writes did not spread while their node went on writing](feeds-1-a-retired-keys-last-writes-stayed-on-one-disk.md)
- [feeds-2: a mark on an old disk undid a deletion, or buried a later value](feeds-2-a-mark-on-a-disk-from-before-new-keys.md)
- [feeds-3: three more ways in which a reading got a wrong unit, or lost its age limit](feeds-3-three-more-lost-units.md)
- [feeds-4: what had been carried over to a new key counted twice when a dark holder returned](feeds-4-carried-over-twice.md)
- [feeds-5: the OPC UA bridge kept old units, and values with no time never turned stale](feeds-5-what-an-opc-ua-server-says-beside-a-value.md)
- [feeds-6: history listed no gap behind a backlog, or once a dark author was removed](feeds-6-no-gap-behind-a-backlog.md)
- [feeds-7: a repeat on a backup from before a new key was carried over](feeds-7-a-repeat-was-carried-over.md)
- [feeds-8: after a lost disk, a repeat of a former key's batch replaced a later reading](feeds-8-a-former-keys-batch-was-repeated.md)
- [gateways-1: a stuck `true` undid a retraction from before the lockout](gateways-1-a-stuck-true-undid-an-earlier-retraction.md)
- [gateways-2: a plant's NOT isolated reached one of the two turbines that its name could mean](gateways-2-a-false-reached-one-of-two-turbines.md)
- [gateways-3: a monitored item that was altered kept an old `Free`](gateways-3-an-altered-item-kept-an-old-free.md)
- [gateways-4: the OPC UA bridge lost a change while its node was away](gateways-4-a-change-lost-while-the-node-was-away.md)
- [gateways-5: Sparkplug data that was dropped, and a null above a field, left the old value good](gateways-5-what-was-dropped-left-the-old-value-good.md)
- [gateways-6: the console showed an old disk's telemetry as if it were current](gateways-6-the-console-showed-an-old-disks-telemetry.md)
- [gateways-7: a bridge that outlived its node's disk left old values good](gateways-7-a-bridge-outlived-its-nodes-disk.md)
- [gateways-8: a text that waited for room left the old value good](gateways-8-a-text-that-waited-for-room.md)
- [gateways-9: a server that said that it had failed was believed](gateways-9-a-failed-server-was-believed.md)
- [gateways-10: a `true` at the end of a long queue passed for new](gateways-10-a-true-at-the-end-of-a-long-queue.md)
- [gauge-1 and gauge-2: a mark that was made again had the wrong time](gauge-1-an-early-mark-was-misdated.md)
- [gauge-3: a repeated mark that had found no value stayed on a later reading](gauge-3-a-repeated-mark-stayed.md)
- [gauge-4: a repeated deletion took what a backup had saved under a former key](gauge-4-a-repeated-deletion-buried-a-former-keys-writes.md)
- [gauge-5: a reading after a mark on a backup lost another member's unit](gauge-5-a-mark-hid-whose-unit-it-was.md)
- [gauge-6: a unit that another member had deleted came back after a lost disk](gauge-6-a-deleted-unit-came-back.md)
- [gauge-7: a mark gave a backup's reading to an older deletion](gauge-7-a-mark-kept-a-value-from-being-carried.md)
- [gauge-8: a later restore undid a mark that had waited](gauge-8-a-restore-undid-a-mark.md)
- [gauge-9: a waiting null marked a dark member's later reading](gauge-9-a-waiting-null-was-misdated.md)
- [gauge-10: on a backup, a restart between two lost branches brought back an old repeat](gauge-10-a-backup-forgot-a-repeat.md)
- [gauge-11: a mark of a former key's repeat took the reading with it](gauge-11-a-mark-of-a-former-keys-repeat.md)
- [gauge-12: an older repeat in a backup's log kept a newer one from being taken out](gauge-12-an-older-repeat-hid-a-join.md)
- [keeper-1: after a refounding, a follower never sent a lockout](keeper-1-a-follower-after-a-refounding.md)
- [keeper-2 and keeper-3: a refounding changed the order of what had been granted](keeper-2-a-refounding-changed-the-order-of-keys.md)
- [keeper-4: what had been granted expired during a refounding](keeper-4-grants-expired-during-a-refounding.md)
- [keeper-5: a vessel that follows was called dark by every node](keeper-5-a-vessel-that-follows-was-dark.md)
- [keeper-6: a refounded fleet that had run for seconds could not be refounded](keeper-6-a-fleet-that-ran-for-seconds.md)
- [known-3: two lockouts for a hyphen](known-3-two-lockouts-for-a-hyphen.md)
- [known-5: three tests of full disks failed on a starved machine](known-5-a-race-in-the-tests-of-full-disks.md)
- [last-1: a restored former relief hides a turbine's true crew](last-1-a-former-relief-is-restored.md)
- [last-2: a removed person's key is restored for a namesake](last-2-a-removed-key-for-a-namesake.md)
- [last-3: one huge batch of marks fills the disk](last-3-one-huge-batch-of-marks.md)
- [late-1: a final lockout was deferred, and lost its turbine](late-1-a-final-lockout-was-deferred.md)
- [late-2: with no register, a dark survivor's pending retraction was dropped](late-2-a-dark-survivors-pending-retraction.md)
- [late-3: a bad reading was taken for a mark, and lost its value](late-3-a-bad-reading-was-taken-for-a-mark.md)
- [ledger-1: a withdrawal from a node that lagged was refused, and the lock came off](ledger-1-a-withdrawal-from-a-node-that-lagged.md)
- [ledger-2: an override missed someone who came and went](ledger-2-an-override-missed-who-came-and-went.md)
- [ledger-3: a refused release was replayed as granted](ledger-3-a-refused-release-was-replayed-as-granted.md)
- [ledger-4: a retraction by a short id was turned away on an empty disk](ledger-4-a-retraction-by-a-short-id.md)
- [locks-1 (outside-1): a retraction lost to a clock](locks-1-a-retraction-lost-to-a-clock.md)
- [locks-2, edges-6: a clear of another crew](locks-2-a-clear-of-another-crew.md)
- [locks-3: a spoilt copy withdrawn, and the real one played](locks-3-a-spoilt-copy-withdrawn.md)
- [locks-4, outside-10: a fast clock and a late grant](locks-4-a-fast-clock-and-a-late-grant.md)
- [locks-5: a burst of saved lockouts vanished with its author](locks-5-a-burst-vanished-with-its-author.md)
- [locks-6: a stolen key barred its person](locks-6-a-stolen-key-barred-its-person.md)
- [locks-7, disks-2, outside-2: a withdrawal voided by a new key](locks-7-a-withdrawal-voided-by-a-new-key.md)
- [locks-8, known-4: signatures overtaken in a cut](locks-8-signatures-overtaken-in-a-cut.md)
- [locks-9: "Nothing was signed", of a final motion](locks-9-nothing-was-signed-of-a-final-motion.md)
- [locks-10: a draft that forgot its decision](locks-10-a-draft-that-forgot-its-decision.md)
- [locks-11, disks-6: a second verdict after a refounding](locks-11-a-second-verdict-after-a-refounding.md)
- [locks-12: an override after its approvals lapsed](locks-12-an-override-after-its-approvals-lapsed.md)
- [locks-13: a key passed to a namesake](locks-13-a-key-passed-to-a-namesake.md)
- [locks-14: motions that stayed pending](locks-14-motions-that-stayed-pending.md)
- [locks-15: a release refused for another's clock](locks-15-a-release-refused-for-anothers-clock.md)
- [locks-16: words fill the pending list](locks-16-words-fill-the-pending-list.md)
- [locks-17: a lockout from before the register](locks-17-a-lockout-from-before-the-register.md)
- [locks-18: conflicts with what is pending](locks-18-conflicts-with-what-is-pending.md)
- [locks-19 (part of edges-15): a final word's repeat gets 409](locks-19-a-final-words-repeat-gets-409.md)
- [locks-20: a dispatch among thousands of crews](locks-20-a-dispatch-among-thousands-of-crews.md)
- [locks-21: a second try outlived a withdrawal](locks-21-a-second-try-outlived-a-withdrawal.md)
- [locks-22: a thief silenced every later key](locks-22-a-thief-silenced-every-later-key.md)
- [locks-23: a retraction with two readings](locks-23-a-retraction-with-two-readings.md)
- [locks-24: a token's forgotten first try](locks-24-a-tokens-forgotten-first-try.md)
- [locks-25: aged floods kept all backlog out of a pool](locks-25-aged-floods-kept-out-all-backlog.md)
- [locks-26: one controller's withdrawals hold up two others](locks-26-one-controller-holds-up-two-others.md)
- [narrow-1 to narrow-5: a retraction by the first digits of an id took nothing back](narrow-1-retractions-by-a-short-id.md)
- [narrow-6: readers gave up on a join that was only slow](narrow-6-a-slow-join.md)
- [narrow-7: a long backlog overtook itself, and was refused](narrow-7-a-backlog-overtook-itself.md)
- [observed-1: a liar's answer about its history aborted a node](observed-1-a-liars-history-aborted-a-trend.md)
- [observed-2: reading a liar's key stopped every write](observed-2-a-liars-key-stopped-writes.md)
- [observed-3 (outside-7, known-1): a saved write lost to its node's own earlier one](observed-3-a-write-lost-to-its-own-past.md)
- [observed-4: a deletion took insertions and adds that it never saw](observed-4-a-deletion-took-what-it-never-saw.md)
- [observed-5: a retired key's last updates never spread](observed-5-a-retired-keys-last-updates.md)
- [observed-6: the ninth lost disk dropped saved updates](observed-6-the-ninth-lost-disk.md)
- [observed-7: a liar's 10 kB run made a history query take a gigabyte](observed-7-a-liars-long-unit.md)
- [observed-8: one lawful batch took over a gigabyte](observed-8-a-batch-of-shared-keys.md)
- [observed-9: deleting another signer's keys freed no room](observed-9-deleting-freed-no-room.md)
- [observed-10 (known-2): after 4,096 starts every write was refused](observed-10-after-4096-starts.md)
- [observed-11: one relay held an honest author ever further behind](observed-11-a-padded-patch.md)
- [observed-12: an empty disk answered before it had what a retired key wrote](observed-12-a-read-before-a-retired-keys-state.md)
- [observed-13 (outside-12), observed-14 and a11: history gave updates twice, or passed over them in silence](observed-13-each-place-once.md)
- [observed-14 and a11: history passed over updates in silence](observed-14-history-in-silence.md)
- [observed-15: a trend showed no gap where late readings were missing](observed-15-a-gap-where-late-readings-are-missing.md)
- [observed-16: a key lost its unit and its age limit](observed-16-a-key-lost-its-unit.md)
- [observed-17 (a21): a liar made an alarm impossible to clear](observed-17-an-alarm-that-could-not-be-cleared.md)
- [observed-18: adds that a saved deletion had seen came back](observed-18-a-second-deletion-of-a-counter.md)
- [observed-19: a deletion on an empty disk, and then a new key, brought back an old value](observed-19-a-deletion-before-a-new-key.md)
- [observed-20: what a former key wrote came back after it was deleted](observed-20-a-former-keys-value-comes-back.md)
- [observed-21: a tombstone that readers ignore made an alarm impossible to clear](observed-21-a-tombstone-that-readers-ignore.md)
- [observed-22: a liar reordered its streams, and a removal named the wrong write](observed-22-the-same-bytes-by-another-vector.md)
- [observed-23: a liar that came and went kept a small fleet from all reads](observed-23-a-liar-that-came-and-went.md)
- [observed-24: adds that had been deleted came back when two branches were joined](observed-24-a-deleted-total-in-two-branches.md)
- [observed-25: after a start of the whole fleet, reads of observed state waited up to 50 s past `live`](observed-25-slow-reads-after-a-start-of-the-whole-fleet.md)
- [observed-26: a node on a fast link gave up on an honest witness in seconds](observed-26-a-fast-link-cut-the-wait-short.md)
- [observed-27: three liars made a node on an empty disk answer with nothing](observed-27-three-liars-vouched-for-an-empty-disk.md)
- [observed-28: after a new key, history can be out of its author's order](observed-28-history-out-of-order.md)
- [observed-29: after a second new key, a part of the old key's last batches showed before the rest](observed-29-an-old-keys-last-values-came-early.md)
- [observed-30: a node that had just started showed a removal beside what it removed](observed-30-reads-opened-before-a-join.md)
- [observed-33: a faded node's saved updates stayed on its own disk for a minute](observed-33-a-minute-on-one-disk.md)
- [One lost push stalled a lifeline](one-lost-push-stalled-a-lifeline.md)
- [observed-34: a unit that was only copied stood over one that had been given](observed-34-a-copied-unit-stood-over-a-given-one.md)
- [observed-35: a retired key's thief could have its successor's batches undone](observed-35-a-thief-copied-fingerprints.md)
- [operator-1: a retraction that a refounding left out, on a turbine with no lockout in its checkpoint](operator-1-a-retraction-left-out-with-its-lockout.md)
- [operator-2: a node that was put back to before its new key deleted what it had saved](operator-2-put-back-to-before-a-new-key.md)
- [operator-4: a survivor whose key was replaced while it was down could not adopt a refounding](operator-4-a-survivor-between-two-keys.md)
- [operator-5: the record's filters left out the stewards' acts](operator-5-the-record-left-out-the-stewards.md)
- [operator-6: two things that a full disk stopped for good](operator-6-two-ways-to-stay-down-after-a-full-disk.md)
- [operator-7: a motion that was called refused was granted later](operator-7-a-refused-motion-granted-later.md)
- [operator-8: `refound draft` could not read a busy fleet's checkpoint](operator-8-a-checkpoint-too-large-to-read.md)
- [operator-9: a refounding proposed again a request that had lost](operator-9-a-request-that-had-lost-was-made-again.md)
- [operator-10: a turbine lost its platform to the spelling of a column](operator-10-a-column-that-was-ignored.md)
- [operator-11: an old key's last writes waited for a turn](operator-11-an-old-keys-last-writes-waited.md)
- [operator-12: a motion that was too large was drafted and signed](operator-12-a-motion-too-large-to-propose.md)
- [operator-13: `adopt` stopped halfway if `data/` was a mount point](operator-13-data-on-a-volume-of-its-own.md)
- [operator-14: an empty `next.key`, and a doctor that missed a damaged chain](operator-14-an-empty-key-and-a-silent-doctor.md)
- [order-1 and order-2: two repeats of a retraction that were answered wrongly](order-1-a-held-retraction-and-its-repeats.md)
- [order-3: a recall outlived its proposal, and a withdrawn lockout was granted](order-3-a-recall-outlived-its-proposal.md)
- [order-4 and order-7: a lockout waited for a dark author, or was refused for its new key](order-4-a-lockout-waited-for-a-dark-author.md)
- [order-5: an old repeat on a new disk got 409 at its signature](order-5-a-false-409-at-the-signature.md)
- [order-6: a node that had started on a full disk exited when room was made](order-6-no-start-after-a-read-only-start.md)
- [order-8: permits were given while a retraction by id waited](order-8-a-retraction-by-id-that-waited.md)
- [order-9 and order-10: two refusals that said what was not so](order-9-one-repeat-refused-another.md)
- [order-11: an old repeat was granted again when its author went dark](order-11-a-repeat-granted-for-a-dark-author.md)
- [outside-4: a false 409 from an old disk](outside-4-a-false-409-from-an-old-disk.md)
- [outside-6: an old view given as current](outside-6-an-old-view-given-as-current.md)
- [outside-8: a saved removal or deletion did nothing after a lost disk](outside-8-a-removal-on-a-lost-disk.md)
- [outside-9: nodes that lost their disks vouched for each other](outside-9-lost-disks-vouched-for-each-other.md)
- [outside-11: a deletion brought back a value that had been replaced](outside-11-a-replaced-value-came-back.md)
- [outside-13: a repeat with its key applied twice after an old or empty disk](outside-13-a-repeat-across-a-lost-disk.md)
- [outside-15: too late for what was never ordered](outside-15-too-late-for-what-was-never-ordered.md)
- [outside-16: a merged retraction forgets its key at a restart](outside-16-a-merged-retraction-forgets-its-key.md)
- [outside-17: a removed platform's word stands, and it can't take it back](outside-17-a-removed-platforms-word-stands.md)
- [outside-18: a node was live for a moment though it must upgrade](outside-18-live-though-it-must-upgrade.md)
- [outside-19: others showed a removal on a lost disk before it had taken effect](outside-19-a-removal-shows-late.md)
- [outside-20: an idempotency key refused or swallowed a retraction](outside-20-a-key-swallowed-a-retraction.md)
- [outside-21: a repeat that a new disk takes early can replace a later reading](outside-21-a-repeat-replaces-a-later-reading.md)
- [outside-22: a removal under a new key showed beside the element, until the old key's last updates came](outside-22-a-removal-across-a-new-key.md)
- [outside-23: just after a lost disk, an old repeat was refused, or granted again](outside-23-an-old-repeat-on-a-new-disk.md)
- [outside-24: faults of the outside check itself](outside-24-faults-of-the-check.md)
- [outside-25: the outside check excused more than it had at d77cf73](outside-25-excuses-that-had-grown.md)
- [outside-26: a reader that missed its author's join showed what a new disk had deleted](outside-26-a-reader-that-misses-the-join.md)
- [outside-27: a kill took what a new disk had fetched](outside-27-fetched-history-was-not-flushed.md)
- [outside-28: a readmitted platform turned a retraction away](outside-28-a-retraction-just-after-a-readmission.md)
- [plant-1: a full disk kept the MQTT bridge from starting](plant-1-a-full-disk-stopped-the-bridge.md)
- [plant-2: a `false` was lost with broker and bridge](plant-2-a-false-lost-with-broker-and-bridge.md)
- [plant-3: a crashed broker's old queue was still saved as news](plant-3-an-old-queue-saved-as-news.md)
- [plant-4: a message in doubt wrote over another node's value](plant-4-a-doubt-wrote-over-another-node.md)
- [plant-5: a dead source stayed good after its node's restart in a cut](plant-5-a-death-after-a-restart-in-a-cut.md)
- [plant-6: a retraction waited for a disk that hung](plant-6-a-retraction-behind-a-disk-that-hangs.md)
- [plant-7: two Sparkplug metrics shared a key](plant-7-two-sparkplug-metrics-shared-a-key.md)
- [plant-8: a retraction of a turbine that was added in a cut was dropped](plant-8-a-retraction-of-a-turbine-added-in-a-cut.md)
- [plant-9: a stale mark hid a reading that came back late](plant-9-a-mark-hid-a-lost-reading.md)
- [plant-10: a bridge went deaf while it waited for a read](plant-10-a-bridge-went-deaf-behind-a-read.md)
- [plant-11: a turbine that an old register lacked stopped a bridge](plant-11-a-named-turbine-stopped-the-bridge.md)
- [probe-1: after a plain restart, a bridge undid others' later writes](probe-1-a-bridge-undid-later-writes.md)
- [proof-3: after a stall, a live node put its clock back](proof-3-the-clock-went-back-after-a-stall.md)
- [readings-1: what a backup saved under a retired key was hidden by the new key's older writes](readings-1-a-backups-writes-under-a-later-key.md)
- [readings-2: after damage and a restore, history passed over updates in silence](readings-2-damage-before-a-restore.md)
- [readings-3: after a second new key, a retired key's unit still came back](readings-3-a-unit-came-back-after-a-second-new-key.md)
- [readings-4: three ways in which a keyed add still counted twice](readings-4-a-keyed-add-counted-twice.md)
- [readings-5: one restart after a volume came back ranked all its starts alike](readings-5-a-restart-after-a-volume-came-back.md)
- [readings-6: a backup brought back the unit of a deleted key that a join had dropped](readings-6-a-unit-of-a-key-that-a-join-dropped.md)
- [record-1: a name that could mean two rows was taken for the one that was locked out](record-1-a-name-of-two-rows.md)
- [record-3: a turbine's record left out a withdrawal that came too late](record-3-a-late-withdrawal-was-not-listed.md)
- [record-4 and final-5: a mark on an empty disk never took effect, or kept a repeat's value](record-4-a-mark-on-an-empty-disk.md)
- [refounding-1: a refounding keeps the old order, and a late survivor only adds protection](refounding-1-the-order-is-kept.md)
- [refounding-2: a hold for `A01-02` left `A102` free](refounding-2-a-hold-left-a-turbine-free.md)
- [refounding-3 to refounding-7: five wrong answers around a restore](refounding-3-five-wrong-answers-around-a-restore.md)
- [relay-1: a named turbine was registered after its bridge had died](relay-1-a-named-turbine-registered-after-its-bridge-died.md)
- [relay-2: an OPC UA source with thousands of bad variables was not followed](relay-2-thousands-of-bad-variables.md)
- [relay-3: a node that kept restarting never gave up on a dead bridge](relay-3-a-node-that-keeps-restarting.md)
- [replay-1, -2 and -6: three faults of the search for repeats](replay-1-a-unit-hid-a-repeat.md)
- [replay-3, -4 and -7: four more ways in which a `fleet/` reading got a wrong unit](replay-3-four-more-wrong-units.md)
- [replay-5: of two repeats from both sides of a new key, one stayed](replay-5-repeats-from-both-sides-of-a-new-key.md)
- [replay-8: a backup took out the first batch, after another disk had taken out its repeat](replay-8-a-backup-took-out-the-first.md)
- [returns-1: relays multiplied padded hints](returns-1-padded-hints.md)
- [returns-2: old certificates kept a node away](returns-2-old-certificates-kept-a-node-away.md)
- [returns-3: a backlog that filled its own uplink](returns-3-a-backlog-that-filled-its-own-uplink.md)
- [returns-4 and returns-5: a follower believed that the fleet moved](returns-4-a-follower-believed-that-the-fleet-moved.md)
- [returns-6: a liar that signed early silenced its relays](returns-6-early-events.md)
- [returns-7: a liar's wants took 280 MB, for good](returns-7-wants-that-stayed.md)
- [returns-8: padded words of a roll call filled every link](returns-8-padded-words.md)
- [returns-9: nodes behind deep queues chased checkpoints](returns-9-chasing-checkpoints.md)
- [returns-10: a change of roster threw away a follower's replay](returns-10-a-change-of-roster-threw-away-a-replay.md)
- [returns-11: a full backlog took three minutes on double hops](returns-11-a-full-backlog-on-double-hops.md)
- [returns-12: slow rounds were called isolation, and no node was live](returns-12-slow-rounds-were-called-isolation.md)
- [returns-13: a node that lagged never fetched a hole under its last two rounds](returns-13-a-hole-under-the-rounds-fetched.md)
- [returns-14: a liar's words were fetched far beyond its share](returns-14-words-fetched-beyond-their-share.md)
- [returns-15: a return after 72 hours went just over its budget of traffic](returns-15-a-return-just-over-its-budget.md)
- [returns-16: old rounds held up a jump](returns-16-old-rounds-held-up-a-jump.md)
- [returns-17: a node shunned a neighbour for a seal that it could not check yet](returns-17-shunned-for-a-newcomers-seal.md)
- [returns-18: many backlogs in a fleet of narrow uplinks take over two minutes](returns-18-backlogs-on-narrow-uplinks.md)
- [returns-19: a busy author's state came at 25 kB a second](returns-19-a-busy-authors-state-came-slowly.md)
- [returns-20: answers to probes filled a thin uplink](returns-20-probes-filled-a-thin-uplink.md)
- [returns-21: returns missed their two minutes in the worst weather](returns-21-latecomers-counted-as-votes-to-spare.md)
- [returns-22: a vessel's proposal took 48 s to leave it](returns-22-a-proposal-that-never-left.md)
- [returns-23: a thin link's observed state takes five minutes to agree](returns-23-five-minutes-for-a-thin-link.md)
- [returns-24: a follower's return took 127 s](returns-24-a-followers-return-took-127-s.md)
- [room-1: making room filled the disk](room-1-making-room-filled-the-disk.md)
- [rosters-1, rosters-2: a refounding forged with retired keys, or approved by former stewards](rosters-1-a-refounding-forged-with-retired-keys.md)
- [rosters-2: former stewards could refound a node](rosters-2-former-stewards-could-refound.md)
- [rosters-3: a zone that no hash covered](rosters-3-a-zone-that-no-hash-covered.md)
- [rosters-4, a19: liars grew the ledger until no node could fetch it](rosters-4-a-ledger-too-large-to-list.md)
- [rosters-5: after many new keys, the chain of rosters could not be fetched](rosters-5-successions-too-long-for-a-message.md)
- [rosters-6: a survivor with a gap took none of its history into the new fleet](rosters-6-a-survivor-with-a-gap-kept-nothing.md)
- [rosters-7: after a gap, `adopt` listed nothing and dropped the node's own lockouts](rosters-7-adopt-stopped-at-a-gap.md)
- [rosters-8: a refounding could undo a retraction](rosters-8-safe-to-board-after-a-refounding.md)
- [rosters-9: a node was started again on a ledger that had differed from a certificate](rosters-9-started-again-on-a-ledger-that-differed.md)
- [rosters-10: a forged refounding passed while a new roster was final and not certified](rosters-10-a-forged-refounding-and-an-uncertified-roster.md)
- [rosters-11: after a refounding, a lockout that had ended beat the live one](rosters-11-an-ended-lockout-beat-the-live-one.md)
- [rosters-12: after a refounding, a repeat was told to ask again for ever](rosters-12-a-key-that-was-told-to-ask-again-for-ever.md)
- [scada-1: a node that was started on a full disk took no retraction](scada-1-no-retraction-after-a-start-on-a-full-disk.md)
- [scada-2: a null was dropped while its node had not caught up](scada-2-a-null-at-a-node-that-had-not-caught-up.md)
- [scada-3: a null wrote an old value over a later one](scada-3-a-null-wrote-an-old-value-back.md)
- [scada-4: a long skip in a broker's numbers made the bridge forget](scada-4-a-long-skip-made-the-bridge-forget.md)
- [scada-5: an old null made a live reading bad](scada-5-an-old-null-made-a-reading-bad.md)
- [scada-6: a retraction early in a cut was still refused](scada-6-a-retraction-early-in-a-cut.md)
- [second-1 to second-9: what overtook or undid a restore](second-1-what-overtook-a-restore.md)
- [sentry-1: no `vessel_dark` after a second pause](sentry-1-no-alarm-after-a-second-pause.md)
- [sentry-2: a follower remembered a fast clock for ever](sentry-2-a-follower-remembered-a-fast-clock.md)
- [sentry-3: a saved lockout was refused as `signature_used`](sentry-3-a-lockout-dated-by-an-unset-clock.md)
- [sentry-4: a fast clock's lockout and retraction starved in slow rounds](sentry-4-a-fast-clocks-lockout-starved.md)
- [sentry-5: a follower with a fast clock is called dark](sentry-5-a-fast-follower-is-called-dark.md)
- [steward-2: a survivor with no vote had not saved what it called final](steward-2-a-survivor-with-no-vote-saved-nothing.md)
- [steward-3: a node destroyed its key for one that was given to another member](steward-3-a-node-took-up-anothers-key.md)
- [steward-4a, steward-4b: a start on a broken disk ended the node, and a disk that hung and failed stayed unused](steward-4a-a-start-on-a-broken-disk.md)
- [streams-1: when a cut ended, a node deleted the only copy of what it had recorded in it](streams-1-the-only-copy-of-a-cut.md)
- [streams-2: new rules came in on a fleet that was rolled back](streams-2-new-rules-on-a-fleet-that-was-rolled-back.md)
- [streams-3: old readings after a broker's crash](streams-3-old-readings-after-a-brokers-crash.md)
- [streams-4: two fleets share a session](streams-4-two-fleets-share-a-session.md)
- [streams-5: after a refounding, the bridge skipped a final lockout](streams-5-a-stream-resumed-in-another-fleet.md)
- [streams-6: run again with its key, and "nothing was proposed"](streams-6-run-again-with-its-key.md)
- [streams-7: the record left out what an audit looks for](streams-7-what-an-audit-looks-for.md)
- [streams-8: a subscriber was never told of 10,001 deletions](streams-8-deletions-that-were-not-announced.md)
- [streams-9: messages dropped for want of room](streams-9-messages-dropped-for-want-of-room.md)
- [streams-10: one bit in a log's header lost all its saved writes at an upgrade](streams-10-one-bit-in-a-header.md)
- [streams-11: after damage, a slow clock had a node delete history that nobody held](streams-11-a-slow-clock-after-damage.md)
- [streams-12: history stands as the present](streams-12-history-stands-as-the-present.md)
- [streams-13: an insert into a full set was acknowledged and dropped](streams-13-an-insert-into-a-full-set.md)
- [tail-1 to tail-9: what a dark survivor could not bring, and what a hold hid](tail-1-what-a-tester-found-in-the-new-refounding.md)
- [tail-6: the formats had changed and their numbers had not](tail-6-new-formats-under-old-numbers.md)
- [tail-7: what a dark survivor can't prove is put in doubt](tail-7-what-can-not-be-proven-is-doubted.md)
- [Rules of boarding that no seed was held to](tests-1-rules-that-no-seed-was-held-to.md)
- [third-1 to third-5: one change of the register voided every restore](third-1-one-change-voided-every-restore.md)
- [third-3 and third-5: a stale dispatch took a crew off its turbine](third-3-a-stale-dispatch-took-a-crew-off.md)
- [third-6: a mark took away the unit that its own author had given](third-6-a-mark-took-its-authors-unit.md)
- [third-7: the fleet had the repeat, and a backup alone had the first](third-7-a-backup-alone-had-the-first.md)
- [third-8: an OPC UA folder of 2,500 long names was never followed](third-8-a-folder-of-long-names.md)
- [third-9: a flood of marks filled the disk](third-9-a-flood-of-marks.md)
- [third-10: a changed row voided a restored key, or a whole amendment](third-10-a-changed-row-voided-a-key.md)
- [tools-1: a lock gave up on its lockout, a moment before that came](tools-1-a-lock-gave-up-on-its-lockout.md)
- [tools-2: three more retractions that a refounding dropped](tools-2-more-retractions-that-a-refounding-dropped.md)
- [tools-3: a refounding dropped a restored survivor's pending lock, and said nothing](tools-3-a-restored-survivors-pending-lock.md)
- [tools-4: two kinds of restore brought back an old unit](tools-4-two-restores-that-brought-back-a-unit.md)
- [tools-5: history ended early, with no gap, if its node was restored between two pages](tools-5-history-ended-early-after-a-restore.md)
- [tools-7: after a refounding, a revocation overtook its person's lock](tools-7-a-revocation-overtook-a-lock.md)
- [tools-8: a backup and a second refounding that stopped with an error](tools-8-a-backup-and-a-refounding-that-stuck.md)
- [tools-9: a refounding brought back a former lockout, and a person's lock was refused](tools-9-a-former-lockout-came-back.md)
- [upkeep-1, upkeep-2b: a disk that hung raised no alarm, and in the end stopped retractions](upkeep-1-a-disk-that-hangs.md)
- [upkeep-2a: a node whose disk had failed or hung gave frozen readings as current](upkeep-2a-frozen-readings-beside-a-bad-disk.md)
- [upkeep-3: disks that ran short in turn deleted every copy of history](upkeep-3-short-disks-deleted-every-copy.md)
- [upkeep-4: a backup filled the node's disk](upkeep-4-a-backup-filled-the-disk.md)
- [upkeep-5: after damage, a fast clock deleted a node's history](upkeep-5-damage-and-a-fast-clock.md)
- [upkeep-6: an author whose new disk had filled showed what it had removed](upkeep-6-a-full-disk-could-not-join.md)
- [upkeep-7: a unit that a backup gave was lost if two new keys came before the lost branch](upkeep-7-a-unit-given-two-keys-ago.md)
- [upkeep-8: what a backup saved was undone if it got one more key before it had caught up](upkeep-8-a-backup-and-a-third-key.md)
- [upkeep-9: three more ways to a wrong unit](upkeep-9-more-wrong-units.md)
- [upkeep-10: a replaced machine saved `fleet/` readings under its first key's unit](upkeep-10-a-new-machines-first-unit.md)
- [upkeep-11: a stop amid a change of key was swallowed](upkeep-11-a-stop-amid-a-change-of-key.md)
- [upkeep-12: a full disk at a change of key ended the node](upkeep-12-a-full-disk-at-a-change-of-key.md)
- [upkeep-13: a token could not be revoked on a full disk](upkeep-13-no-revocation-on-a-full-disk.md)
- [upkeep-14: `join --via` ignored the next key](upkeep-14-join-ignored-the-next-key.md)
- [upkeep-15: a quota that SQLite met was not taken for a full disk](upkeep-15-a-quota-was-no-full-disk.md)
- [verdicts-1: a retraction was refused as `taken_back`](verdicts-1-a-retraction-was-refused-as-taken-back.md)
- [verdicts-2: a turbine was both safe to board and in alarm](verdicts-2-safe-to-board-and-in-alarm.md)
- [verdicts-3: a lost member's pending lockout beat the one with people on it](verdicts-3-a-lost-members-pending-lockout-won.md)
- [verdicts-4: a lock came before its lockout, and was refused](verdicts-4-a-lock-came-before-its-lockout.md)
- [verdicts-5: a survivor's pending lockout beat one that it had never heard of](verdicts-5-a-survivors-pending-lockout-won.md)
- [verdicts-6: with no register, a dark survivor's retraction was left out](verdicts-6-a-dark-survivors-retraction-was-left-out.md)
- [votes-1: a mention meant one thing to each half of the fleet](votes-1-a-mention-that-meant-two-things.md)
- [votes-2: a newcomer's signature spoilt the certificate that admitted it](votes-2-a-newcomer-spoilt-a-certificate.md)
- [votes-3: a false hint hid a fork, and halted the fleet](votes-3-a-false-hint-hid-a-fork.md)
- [votes-4: one draft of mentions took gigabytes](votes-4-mentions-without-end.md)
- [votes-5: a true event under a former key kept a new machine from voting](votes-5-an-event-under-a-former-key.md)
- [votes-6, disks-4: accusations that were carried into a new fleet discredited the honest](votes-6-accusations-carried-into-a-new-fleet.md)
- [votes-7: expelled members' keys shielded the next forker](votes-7-expelled-keys-shielded-the-next-forker.md)
- [votes-8: a forker put off its own expulsion](votes-8-a-forker-put-off-its-own-expulsion.md)
- [votes-9: a fork in padded sums had no proof](votes-9-a-fork-in-padded-sums.md)
- [votes-10: half of the fleet could not raise its floor](votes-10-floors-that-could-not-meet.md)
- [votes-11: forks that go unproven](votes-11-forks-that-go-unproven.md)
- [votes-12: liars' attestations crowded out the true ones](votes-12-attestations-crowded-out.md)
- [votes-13: an answer expanded each of its sums to a whole round](votes-13-an-answer-that-expanded.md)
- [votes-14: false hints made a node send wants of any length](votes-14-wants-on-a-liars-word.md)
- [votes-15: unread drafts piled up](votes-15-drafts-that-piled-up.md)
- [votes-16: a newcomer signed events of the epoch before it](votes-16-a-newcomer-signed-in-the-past.md)
- [votes-17: two liars could have an honest node push a false sum](votes-17-a-push-that-was-never-checked.md)
- [votes-18: every offer of orphans bought a reply](votes-18-replies-to-rumours.md)
- [votes-19: one liar's replays kept a roll call from ever ending](votes-19-replayed-words.md)
- [votes-20: two limits that the slow path lacked](votes-20-two-limits-that-the-slow-path-lacked.md)
- [votes-21: a forker of its stream that never fell quiet](votes-21-a-forker-that-never-fell-quiet.md)
- [votes-22: a story of a fork that had none](votes-22-a-story-of-a-fork-that-had-none.md)
- [votes-23: a damaged archive started 25 s late](votes-23-salvage-copied-the-signatures.md)
- [warden-1: a member that was named as lost could not bring what it had saved](warden-1-one-named-as-lost-could-not-adopt.md)
- [warden-2: a turbine's doubt was dropped if its position had been corrected](warden-2-a-corrected-position-dropped-a-doubt.md)
- [warden-3: `refound extend` and `adopt` failed between a node's two keys](warden-3-adopt-failed-between-two-keys.md)
- [warden-4: one member's card was taken as another's key](warden-4-a-card-taken-as-anothers-key.md)
- [warden-5: a restorer took a release from a key that it was putting in doubt](warden-5-a-revoked-key-signed-at-its-restorer.md)
- [warden-6: a refounding of vessels alone could never link](warden-6-a-refounding-of-vessels-alone.md)
- [What a cell says of a unit](what-a-cell-says-of-a-unit.md)
- [window-1, -2, -5: three things that overlooked a hold](window-1-what-overlooked-a-hold.md)
- [window-3, -4 and -6: three regressions of the bridges, and a unit that could not be decoded](window-3-three-regressions-of-the-bridges.md)
- [witness-1 (steward-1): behind a hung disk, a retraction waited for the archive](witness-1-a-retraction-waited-for-the-archive.md)
- [witness-2: with its tokens on a dead disk, a node took no retraction](witness-2-tokens-on-a-dead-disk.md)
- [witness-3: no `vessel_dark` just after a start or a pause](witness-3-no-alarm-just-after-a-start.md)
- [witness-4: agreed time stood still, and a stale release was granted](witness-4-agreed-time-stood-still.md)
- [A key was doubted after people had enrolled it again](a-key-doubted-after-it-was-enrolled-again.md)
- [A pause was taken for a hung disk](a-pause-taken-for-a-hung-disk.md)
- [A register as spreadsheets save it](a-register-as-spreadsheets-save-it.md)
- [A retraction by id was lost if it was ordered before its lockout](a-retraction-ordered-before-its-lockout.md)
- [A vessel was dark only at other vessels](a-vessel-dark-only-at-other-vessels.md)
- [Locks, passkeys, clocks and disks, tried by someone who wrote none of it](crews-work-tried-by-a-stranger.md)
- [Observed state's entries, attacked on real processes](observed-entries-under-storms.md)
- [A story judged resting by one reading](one-reading-of-a-resting-fleet.md)
- [Plants as they are in the field](plants-in-the-field.md)
- [Safe, with the source gone](safe-with-the-source-gone.md)
- [The tests that were replaced for 0.2.0](tests-that-were-replaced.md)
- [Three tests of refounding](three-tests-of-refounding.md)
- [Viewers with open streams shut every token out](viewers-shut-everyone-out.md)
- [The check from outside, on 0.2.0](the-check-from-outside-of-0.2.0.md)
- [An open log filled a small disk](an-open-log-filled-a-small-disk.md)
- [A restored node that was not live](a-restored-node-that-was-not-live.md)
- [A dead bridge's value was good again after a cut](a-dead-bridges-value-was-good-after-a-cut.md)
- [An alarm that went back, and the first outside check of lists and interests](interests-1-an-alarm-that-went-back.md)
- [review-1 to review-3: the tests that changed with the rounds](review-1-the-tests-that-changed-with-the-rounds.md)
- [starved-1: six digests after two minutes](starved-1-lag-or-divergence.md)
- [tally-1: the simulator counted as saved a batch that never was](tally-1-a-receipt-of-another-start.md)
- [A copy voted beside its original, and had the member expelled](a-copy-voted-beside-its-original.md)
- [A forker's unfit beat shut out its other](a-forkers-unfit-beat-shut-out-its-other.md)
- [A node stopped answering after a pause (open, cause unknown)](a-node-ended-after-a-pause.md)
- [A removed member missed its own removal](a-removed-member-missed-its-removal.md)
- [A paused node died in silence when its shell ended](a-paused-node-whose-shell-ended.md)
- [flooded-1: a liar's pages came slowly](flooded-1-a-liars-pages-came-slowly.md)
- [returns-25: a quick return could hide a fork](returns-25-a-quick-return-hid-a-fork.md)
- [review-4: a flaw that the model could not find](review-4-a-flaw-that-the-model-could-not-find.md)
- [Strangers, modems and a forger](networks-1-strangers-modems-and-a-forger.md)
- [trust-1: an honest relay was blamed for what it passed on trust](trust-1-an-honest-relay-was-blamed.md)
- [A node that came back fetched rounds that it already held](a-returner-fetched-rounds-that-it-held.md)
- [Four failures in the first whole run of the merged rounds](four-failures-of-the-merged-rounds.md)
- [twins-1: a twin's write was lost, and its member expelled](twins-1-no-one-digest-after-a-twin.md)
- [A start folded each run alone](a-start-folded-each-run-alone.md)
- [The console asked for a permit only once](a-permit-that-was-asked-for-once.md)
- ["Nobody's key", at a node that lagged](nobodys-key-at-a-node-that-lagged.md)
- [What is open in 0.2.0](open-in-0.2.0.md)
- [Two races in the check of writes](outside-29-two-races-in-the-check.md)
- [Planted bugs under the new rounds](outside-30-planted-bugs-under-the-new-rounds.md)
- [The last check of 0.2.0](outside-31-the-last-check-of-0.2.0.md)

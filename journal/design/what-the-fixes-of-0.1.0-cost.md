# What the fixes of 0.1.0 cost

This stood in the manual at da2b0bd, and describes that release. Much of the behaviour that it lists has been replaced since.

`scripts/bench 480` was run three times for each build, in turn, on one 32-core machine with nothing else on it. These are real processes, built with 16 codegen units.
9c1b6bf has most of the review's fixes, but not the last. The lab found no promise broken in any run. Nothing was tuned, and the differences have not been traced.

| | d77cf73 | 9c1b6bf |
|---|---|---|
| p99 to final over the whole run, s | 8.39, 6.87, 7.18 | **11.76, 11.31**, 7.26 |
| Processor time of the whole run, s | 6,279, 5,943, 5,911 | 6,627, 6,591, 6,281 |
| Mean kbit/s out, while 150 rejoin | 739, 741, 746 | 902, 888, 876 |
| The busiest node's kbit/s in, in its worst half minute | 1,035, 1,041, 1,051 | 1,358, 1,357, 1,359 |
| Mean MB, while 150 rejoin | 70, 69, 69 | 89, 87, 83 |

abce29cd, which has nearly all the fixes, was later run against d77cf73 in the same way. It is slower again. No promise was broken.

| | d77cf73 | abce29cd |
|---|---|---|
| p99 to final over the whole run, s | 10.00, 8.19, 7.93 | **18.64, 18.56, 10.98** |
| p99 to save, ms | 1,175, 728, 666 | 2,728, 2,905, 1,743 |
| Processor time of the whole run, s | 6,189, 5,789, 5,756 | 7,482, 7,428, 7,018 |
| Mean kbit/s out, while 150 rejoin | 735, 737, 741 | 939, 901, 952 |
| The busiest node's kbit/s in, in its worst half minute | 999, 1,042, 1,033 | 1,492, 1,456, 1,553 |
| Mean MB, while 150 rejoin | 71, 69, 69 | 104, 105, 104 |

Each bug's entry in [the journal](../../journal/README.md) has its own cost. The ones that users will meet are these.

- **A plain read of lockouts waits** for about one finality: simulated, 2.5 s among 7 on geo links and 3.2 s among 24. It has not been measured at 480.
- **A node that has not been live since its start** answers 503 where it would refuse. If it was restarted in a cut of over two minutes, whatever would free a turbine expires.
- **"Isolated" must name the last retraction.** After one, or after a refounding, a turbine needs its platform's word whatever the register says, and with no register too. A lockout that is made again on a turbine with no platform must be released and made anew before it is boarded.
- **A bridge that loses its plant or its broker takes back "isolated"**, however briefly, and the plant or an operator must give the word again. The MQTT bridge does so at each start too, and passes on no "isolated" that was said while it was away.
- **The MQTT bridge acknowledges a `false` that its node takes over 2 s to save**, and has it only in memory, so that the broker goes on sending. If the bridge then dies, the node retracts for the gap.
- **After a gap in Sparkplug's `seq`**, that edge node's data is dropped until its next birth, but for devices that are born after the gap. So if the bridge may not read one of its devices, the others may be saved only at each rebirth, every 5 s, and be stale in between. A bridge's readings replace a unit or an age limit that someone gave their key by hand.
- **The MQTT bridge needs a folder** for `--map`. After a broker's crash, readings with no source time may be `uncertain` until the plant next speaks, or be dropped if their key is shared.
- **Marks are noted on disk**, at 8 bytes for each key, and each segment opens with up to 65,536 of them (262,144 until the node has caught up). Until then, one that finds no value takes 14 more, and is not yet given to a former key's value. A keyed batch's fingerprint takes about 16 bytes for each element that it inserts again, up to 64.
- **A mark of `stale` or `bad` takes about 20 bytes more.** A bridge marks its stale values again at each start, and reads its source's keys every 15 s. A Sparkplug device is not heard until its edge node's birth has been.
- **Sparkplug data that can't be read** costs a rebirth.
- **A node with an empty disk and an unset clock** starts no draft of a lockout or a lock until it has been live.
- **A follower is told whom its neighbours hear**, in at most 0.8 kbit/s by the message's size, and hails each vessel that has people on a turbine, in 0.2 kbit/s each.
- **No turbine of a removed or expelled platform is safe to board**, until that is readmitted or the register gives the turbine another platform or none.
- **A token that asks again before its withdrawal is final** is refused as `taken_back`, and must ask once more.
- **Reads of observed state open later** after a start, since a third of the weight or every neighbour must be heard, and a node that is never live never opens them. One author's keys stay shut while a signed claim to its update is not made good.
- **A node's own history is sent to sixteen neighbours, or to a third of the weight**, and their copies take up to `own_mb` more of its disk. In a fleet of over about 70 a short disk gives up none of its own before `own_mb` or `own_days` says so, and refuses telemetry instead.
- **An idempotency key** adds about 20 bytes to its proposal, and the ledger keeps up to 180 kB of them at 480. A repeated retraction is a further entry in the order, and its answer waits up to 5 s for that.
- **After a lost disk, requests with a key stay pending** until the node has fetched its own older keyed entries, at a round trip for each or with the whole order. It answers 503 where it would refuse one. Commands and the console always send a key.
- **Each start that proposes** stays in the ledger, at about 20 bytes, up to 2,048 for each member.
- **The withdrawal of one of the largest requests** is carried only by the twelve highest candidates of a round.
- **A batch with an idempotency key** takes about 14 bytes more on every link, and its author's state up to 320 cells more. By arithmetic that is 3 MB for a returning node, if all 480 use keys.
- **Every round's signatures are kept**, in up to an eighth of the disk's free space and at most 1 GiB. That is estimated at over 100 MB a day at 480, and backups grow by as much. A damaged archive gives them all up.
- **An eighth of a node's keys is set aside** for tokens that have yet to write, so a third greedy token gets less.
- **A node keeps 20,480 tombstones for a set** where some 45,000 fitted, and beyond that only a few for each member.
- **A node keeps some 60 more rounds in memory**, for peers that return on bad links, and as many more while it is behind.
- **A long backlog's lockouts** are carried by every voter, and only roughly oldest first. A round may have a quarter more backlog in it.
- **A node whose few neighbours all have narrow uplinks** probes each only every 3 s.
- **A node that returns** repeats its last 30 s of offers of uncited events, and recalls up to 64 of them after a jump.
- **Old entries of the order come at an eighth of their pace** while a wide link is over two thirds full.
- **An approved motion that is bound to lose is still ordered**, which spends its approvals. A retraction can take effect though it got 503.
- **A refounding leaves out what is pending and does not only protect**, such as a dispatch or a release. It must be asked for anew.
- **Where decisions fill a link, a node's own updates take up to a sixteenth of it on their lane**, in pushes of at most 16 kB, so that they reach a second disk.
- **A node flushes within a second of each new position**, which is up to one more flush a second at one that signs no events.
- **A refounding is extended at each survivor before the stewards approve it.** What only a survivor that was dark had final holds its turbine until a person has accounted for it, and the rest must be made again. A key or a row that it saw changed is in doubt, and opens no work from when a node hears of that until it is put right. One that leaves several vessels and no platform is refused.
- **A lockout from a new disk can bar its turbine for a minute** if its author goes dark, and then costs a proposal from over a third of the voters. They settle 16 such lockouts at a time, with a pause of 0.1 s for each member. So at 480 a longer backlog takes 48 s for each 16, liars can keep one waiting for minutes, and one liar can have the fleet propose ten times a second.
- **A member that attests falsely** has its true attestations passed on for ten minutes, in up to 24 more short messages a second from each node.
- **A register file with an unknown column** is refused if it also lacks `platform`, `vessel`, `crew` or `key`.
- **What a new disk wrote before it had caught up** is shown only with its author's join, or 20 to 30 s later if none comes. A reader that is cut off meanwhile waits until the cut ends, and if it had just started, so do its reads.
- **An OPC UA turbine that is isolated before its lockout has its word later**, once the bridge has read the order since its last `false`. After a restart in between, it takes an operator's.
- **After 30 s without its node, the OPC UA bridge starts a new session**, and what the source had queued is not in the history.
- **The OPC UA bridge takes an answer of up to 16 MB** from a source, where it took 320 kB.
- **Telemetry may take a quarter of the free disk in a second**, or 1 MB if that is more. Beyond that, writes wait.
- **History and trends show a gap for each member that is out of reach**, though it may have written nothing, and for good between a former member's last write and its leaving. For a `fleet/` key, name an `author` to see only its gaps. Just after a start or a cut, a query may wait 3 s.
- **A page of history has a longer `next`**, by about 25 characters for each start of its authors, up to some 6 kB.
- **A node whose clients use idempotency keys** logs 8 bytes for each removal, deletion, unit and age limit that it is given. When a lost branch comes back, its observed state stands still while it reads its log back to where the two parted, and folds its own part from the first repeat on.
- **What a new key removes or deletes leaves a tombstone that stays**, if a former key wrote there or just after the change: about 15 bytes each, and up to 1,280 in a set.
- **Until a node has caught up**, each segment of its log may open with 8 MB of notes on keyed adds, where 1 MB was the most.
- **Repeats across lost disks** cost a byte or more for each total of a counter, up to 16 kB of state under each new key for each key before it (128 kB at most), and about 16 bytes for each add in a keyed batch until its node has caught up. A join that finds a repeat reads the log a second time.
- **A second branch that its author never joins** shows up to four minutes later, by its size. A node whose disk has failed or hangs refuses the reads that it can't keep up to date.
- **A query of history** searches the segments once more for each lost disk of an author's, up to seven for each key.
- **While a member leaves two branches unjoined**, each node's reads of observed state open 20 to 30 s later after a start.
- **History is read once for each of an author's signing keys**, so it may have more pages, and some may be empty. A shared key's unit and age limit each take about 15 bytes more, whenever they are given.
- **A proposal that has been pending for 8 s is repeated** by its author, if that is a follower, in under 5 kbit/s.
- **A disk that stalls for a minute** is given up, and the node starts afresh once its flushes take under 8 s. It hears nothing during that start, which on such a disk may take minutes. A backup to the node's own disk is refused if it would take the room that is kept for decisions, and so is one batch that could take a quarter of what is free.
- **A retraction whose key or id takes over a second to look up** is ordered two or three times, and one whose client hangs up meanwhile is sent all the same. Behind a disk that hangs, the archive keeps all that is ordered in memory.
- **Each request's token is read on another thread.** This was not measured. While `tokens.json` can't be read, a token that was revoked in the second before, or since, can still retract and read the status.
- **Mistyped digits of an id** in a retraction are no longer a 404. With a register they take back the word for all of that platform's turbines.
- **A segment is not thinned** if that would take over half of what is free. The node's own shared history may then go before the fleet's, and telemetry may stay closed.
- **Slow rounds have more bodies**, since markers are not saved up and fewer members rest.
- **Copies of neighbours' history stay on a short disk**, up to `own_mb`. So one that something else fills refuses telemetry sooner, and fails a write sooner. If nearly all disks are short at once, telemetry can stop for ten minutes.
- **New rules wait** for four fifths to confirm, and a node that has confirmed can't go back for up to an hour.

On 0e3577cd, three scenarios were played once each, as 480 real processes on one machine of 32 cores, which they nearly filled.

| Scenario | Seed | p99 to final, s | Promises |
|---|---|---|---|
| `forkers` | 15351398 | 17.8 | Held. All 159 were expelled in 25 s. |
| `overlapping` | 21621742 | 107.4 | **Broken: rejoin in two minutes**, by 40 nodes. The slowest took 154 s (returns-21). |
| `thin-links` | 945120532 | 9.7 | **Broken: followers keep up** (returns-22), **one observed state** (returns-23). |

On da85c0f0 four more were played in the same way. That machine was a virtual one, and its host took more of its cores than the 0.2 to 0.4 of the runs above. The lab called the last three invalid, since its own clients or links lagged.

| Scenario | Seed | Cores stolen | p99 to final, s | Promises |
|---|---|---|---|---|
| `overlapping` | 21621742 | 3.0 | 119.9 | Held. The slowest return took 111 s. |
| `thin-links` | 886708348 | 3.7 | 124.2 | **Broken: followers keep up**, by up to 178 s behind and 256 s for a verdict (a22), **one observed state** at both followers (returns-23). With no fault, no node was live for two minutes. |
| `overlapping` | 542391724 | 9.2 | 181.3 | **Broken: rejoin in two minutes** in 659 checks of 1,201, the slowest by 360 s (returns-21), **one observed state**, **saved updates survive**. |
| `forkers` | 498505889 | 7.3 | 148.6 | Held. The last node knew of all 159 expulsions after 186 s. |

The third run's last two were lag, and nothing was lost. At the lab's deadline one of the three nodes that it read lacked updates of two authors. The other two had every saved update, and within 70 s all 480 had one digest.
That run's first 40 s had a p99 of 10.0 s. No earlier build was run beside these, so we can't rule out that the code has become slower under a short processor.

## Three days dark, at 48

`three-days-dark` was played once, with seed 76427513, on e4de99da with the change that became 76bb1a6d. It has not been played at 480 since the review's fixes.
It had 48 real processes and the whole past and load. 13 were dark (`far = 10`): with `--nodes 48` alone over a third are, and the lab refuses to start.
Builds and other tests kept 30 of the machine's 32 cores busy, though the lab called the run valid. **It broke three checks.** Fourteen held, and one had nothing to examine.

| Check | What broke |
|---|---|
| One observed state; the past is shared | The vessel on 128 kbit/s never held all the past's observed state, in 29 minutes, and had another digest 180 s after the last write ([returns-23](../bugs/returns-23-five-minutes-for-a-thin-link.md)). The other 46 agreed within 13 s. |
| Traffic within its budget | In 1,108 of 3,210 checks. The worst half minutes had a mean of 1,366 kbit/s out and a busiest node of 1,817, against 1,200 and 1,700. The budget was set for 480, where each node has a tenth as much of its own to send. The cause was not traced. |

| Seconds | Measured |
|---|---|
| The last returning node is live | 11.5 |
| The backlog of 520 is ordered | 50 |
| p99 to final among those who stayed, for two minutes | 7.4 |
| and from then on | **18.2** |
| Every node on an ordinary link holds all observed state | **404** |
| and the vessel on a brief link | **483** |
| The whole order is local | At none of the 12 when the run ended. The forecast was up to 53 minutes. |
| p99 to save a batch | **14.1** |

44,038 of 817,999 batches got no answer in the lab's time, nearly all while every core was busy. No saved update was lost.

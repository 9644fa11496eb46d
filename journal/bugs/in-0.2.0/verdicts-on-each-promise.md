# The promises of 0.2.0, over satellites, wrong clocks and thin links

An independent tester of the core held two records of `tests/record/load.py` against each promise of release 0.2.0. Both ran real processes over emulated geostationary links in drawn weather:
seed 101 (8 nodes, two clocks wrong at a time, 56 faults, 43,920 calls) and seed 102 (9 nodes, three on 64 kbit/s, 48 faults, 54,478 calls). A *probe* is a short script, which mostly ran once.

With the later testers below, 141 promises held and 9 broke. Of those that held, 33 were checked only in part. *Held* speaks only of these runs, and overrules no known bug. Most other complaints of the checker were put down to the harness: a stray signal woke a paused
broker, and history that was written on a clock 20 years slow lay before the query's `from`. 22 are untraced.

## The audit of rules 7

A second tester made four more records, on rules 7 and over the same links. Disks failed during cuts, before crashes, and at most nodes at once. In the table, *audit* is one of that tester's probes,
which ran once, and *both records* are 101 and 102. The earlier probes were not run again, so a bug that is named there may have been mended.

| Seed | Nodes | Seconds | Faults | Calls | Also | The checker's complaints |
|---|---|---|---|---|---|---|
| 201 | 7 | 548 | 33 | 31,412 | Wrong clocks, full disks | None |
| 202 | 7 | 535 | 47 | 30,164 | Lost and damaged disks, a forker | None |
| 203 | 7 | 978 | 63 | 63,914 | Full, lost and old disks | 3 |
| 204 | 8 | 867 | 40 | 51,602 | Wrong clocks, full disks, three on 64 kbit/s | 8 |

None of those is a loss, or a turbine that was wrongly safe:

- Four batches got `outcome_unknown` after a kill on a full disk, though no disk was lost. A short story did not repeat that.
- A repeated NOT isolated twice got another id than its first, just after a start on an old disk. Later its key named the first.
- Five looks showed `unknown` while the plant was speaking. They are untraced.

No node ran for over 17 minutes.

## Two long records

A third tester made two records on af10e6cf, with real processes and MQTT bridges, emulated satellite links and wrong clocks. In the table, *third* is that tester's.
A *site* is one of `tests/outside`. Sites and cases were written by others, and ran once.

| Seed | Nodes | Minutes of load | Faults | Calls | Also |
|---|---|---|---|---|---|
| 301 | 8 | 55 | 295 | 224,934 | Every node was restarted |
| 302 | 8 | 42 | 245 | 163,185 | Three nodes and a bridge were only paused or cut off |

Those three had 29 to 33 MB of anonymous memory after ten minutes, and 36 to 43 MB at the end, when it was still rising slowly. Their folders grew evenly to 22 MB at most.
Open files and threads stayed level, and so did the bridge at 9 MB.

No complaint of the checker is a loss, or a turbine that was wrongly safe:

- A repeated NOT isolated got another id: logbook-6.
- A node on a new disk was cut off before its lost adds came back from a dark neighbour. For a minute it alone lacked them, and did not say `incomplete`.
- After an old disk and the return of a dark neighbour, values were in doubt for over four minutes. That is untraced.
- A backup on a slow clock had its older value shown for some seconds, in doubt.
- Two are the checker's own: a proving that had lapsed before it was ordered, and a `free` that a bridge knew of before any client did.

With wrong clocks and lost disks, gaps in history took in whole decades, and so excused whatever was missing. The checker now excuses no gap of an author whose disk stayed sound.
It also judges look-ups by key, answers about one turbine, `stray_lock`, `clock_alarm` and each first `false` of a plant. It still takes any code for a refusal that has some true reason.

## Each promise

| Id | Promise | Verdict | By |
|---|---|---|---|
| P1 | A write is called saved only once its… | held | in part, audit: with each flush held for 1.5 s, no answer came sooner. No power cut |
| P2 | A saved update survives its node's crash.… | held | both records |
| P3 | It survives the loss of its author once… | held | both records |
| P4 | Nodes with the same signed updates show identical… | held | both records |
| P5 | Final decisions form one order, the same on… | held | both records |
| P6 | No decision is final for one side and… | held | both records |
| P7 | Without a supermajority a node's proposals stay pending,… | held | both records |
| P8 | Reconnected, a node has the final order within… | held | both records |
| P9 | An equivocator yields a portable proof and loses… | held | record 101: four forkers, of the kind `fork` only |
| P10 | A fork shown to two halves never quietly… | held | record 101: four forkers, of the kind `fork` only |
| P11 | 150 nodes back from 72 hours neither flood… | held | in part, third: the lab's `smoke-aged`, where 2 of 10 nodes return. At full size see the known issues |
| P12 | Gossip cost per node stays roughly flat up… | held | in part, third: a node sent 483 kbit/s among 12, and 514 among 30. No larger fleet |
| P13 | With no server, 480 nodes carry 5,000 updates… | held | in part, third: that load among 12 nodes through a cut, and among 30 with none |
| P14 | Route quality never affects a vote or finality.… | held | third: 4 of 13 claimed the best routes and passed on nothing. The order stayed one, with a p99 of 2.4 s |
| P15 | Killing, pausing, cutting off or restarting a node… | held | third: records 301 and 302, and the cases of verdict-6 and audit-1 |
| P16 | A node that comes back with an old… | held | third: records 301 and 302, and the case of audit-1 |
| P17 | Data confirmed as saved is never lost.… | held | both records |
| P18 | A turbine has one live lockout, a lockout… | held | both records |
| P19 | Only the dispatcher clears. Only the holder releases,… | held | both records |
| P20 | 202 means signed and flushed. That proposal ends… | held | both records |
| P21 | A request answered 409, 429 or 503 not_current… | held | both records |
| P22 | A refusal's code and conflicts_with name a rule… | held | third: records 301 and 302, and the cases of verdict-5 and record-5 |
| P23 | A repeat with its key at the same… | **broken** | logbook-6 |
| P24 | What is pending expires by agreed time, as… | held | third: records 301 and 302, and the case of verdict-5 |
| P25 | What is proposed in a stall is judged… | held | both records |
| P26 | Of a proposal and its withdrawal, from any… | **broken** | known boarding-20. The case of record-5 holds |
| P27 | Case, punctuation and leading zeros don't tell names… | held | both records |
| P28 | Decisions go on while over two thirds of… | held | both records |
| P29 | A flooder is told to slow down, loses… | held | probe `flooder`, GEO: 4,917 taken and all ordered. Others' lockouts took 3 s, and 31 s on 64 kbit/s |
| P30 | Pages, CSV and streams of the order run… | held | both records |
| P31 | No decision in the order is denied by… | held | both records |
| P32 | order_hash depends only on the order up to… | held | both records |
| P33 | A proof of finality verifies offline from genesis,… | held | records; each of a proof's 230 fields was altered, and none verified |
| P34 | A plain read of lockouts, of one turbine… | held | both records |
| P35 | A node that is cut off stops saying… | held | both records |
| P36 | After a start, every read but status and… | held | third: records 301 and 302, and the case of audit-6 |
| P37 | Status always answers. Telemetry and NOT isolated are… | held | both records |
| P38 | Agreed time never falls by itself, and lies… | held | records, with two clocks wrong at a time, by up to 20 years |
| P39 | No step of clocks moves a running fleet's… | held | third: records 301 and 302, and the cases of verdict-3 and verdict-4 |
| P40 | The margin counts only members that are seen… | held | both records |
| P41 | safe_to_board and a permit come only from a… | held | both records |
| P42 | Where the register asks, only the platform's latest… | held | both records |
| P43 | A retraction is taken in every state, never… | held | both records |
| P44 | A true or a proving counts only if… | held | both records |
| P45 | A repeat of a retraction under its key… | **broken** | logbook-6 |
| P46 | A retraction by a lockout id that nobody… | held | one probe in a small fleet (explore_more.py, `sundry`) |
| P47 | Anyone enrolled may say NOT isolated at any… | held | both records |
| P48 | isolation is the same at every node. isolation_state… | held | both records |
| P49 | Within a minute of its plant, bridge, platform… | held | record 102. Record 101's complaints are put down to the harness (above) |
| P50 | It is safe again once they are heard,… | held | records; but 3 of 535 looks in 102 had a current thin node at `unknown`/`not_current`, untraced and on the safe side |
| P51 | After a lost disk, a platform's words must… | held | both records |
| P52 | A proving takes a supervisor and a different… | held | third: records 301 and 302, and the case of verdict-6 |
| P53 | A permit lists only the dispatched crew's people… | held | both records |
| P54 | Every node raises not_isolated, isolation_unknown, vessel_dark, stray_lock, overdue… | **broken** | known mooring-2. The cases of verdict-3 and audit-1 to audit-4 hold |
| P55 | While a person's lock is on, nobody can… | held | both records |
| P56 | A lock comes off only by its owner's… | held | both records |
| P57 | A signature serves once, through one node. No… | held | both records |
| P58 | A relief and a handover are each one… | held | both records |
| P59 | An override takes two controllers within five minutes,… | held | both records |
| P60 | Each role may do only what its row… | held | both records |
| P61 | An enrolment takes two nodes, the new key… | held | audit: the same node, one controller, no new key and a revoked key all failed, and the lock stayed on |
| P62 | A passkey frees or enrols only from the… | held | third: the site `persons`, and a case in a browser |
| P63 | A draft whose decision is not null is… | held | both records |
| P64 | A restart, on any disk, never makes a… | held | both records |
| P65 | A node whose data/ is lost, damaged or… | held | both records |
| P66 | A full, failing or deleted disk stops acknowledgements… | held | records 201 to 204: nothing saved was lost, and NOT isolated was taken |
| P67 | It starts again by itself once its disk… | held | records 201 to 204, after EIO and after disks filled to the last byte. Not a start on one that hangs |
| P68 | Damage is noticed, and mended from peers.… | held | both records |
| P69 | A backup is safe on a running node,… | held | both records |
| P70 | A node that finds a certificate which differs… | **broken** | logbook-1 |
| P71 | A batch applies in order, whole or not… | held | both records |
| P72 | A register is read back exactly, with its… | held | both records |
| P73 | A counter is the sum of every saved… | held | both records |
| P74 | A removal or deletion takes all that its… | held | both records |
| P75 | A node's own writes take effect in order,… | held | both records |
| P76 | A read is what clients were told, or… | held | both records |
| P77 | A node keeps to a key's first type… | held | one probe in a small fleet (explore_more.py, `sundry`) |
| P78 | A batch with a key applies once across… | held | both records |
| P79 | With no ticket, across a lost disk, its… | held | one probe in a small fleet (explore_more.py, `sundry`) |
| P80 | A member writes only its own keys and… | held | in part, one probe: own keys only, no liar |
| P81 | After a start, reads wait (five minutes, then… | held | both records |
| P82 | On a working link another node has flushed… | held | in part, one probe: flushed elsewhere within 4 s, on loopback |
| P83 | observed_digest is equal exactly when observed state is,… | held | both records |
| P84 | A node whose disk fails or hangs answers… | held | audit: EIO and a hang, for values and streams. For history see audit-6 |
| P85 | A reading keeps its source time and quality.… | held | both records |
| P86 | A subscriber gets each key's current value when… | held | records 203 and 204: subscribers ended with the values of their nodes |
| P87 | Overload turns writes away, drops none that it… | held | in part, audit: 1,720 batches of 2,001 updates all counted, and lockouts took 1.3 s at most. None was turned away |
| P88 | Catching up costs the size of the state,… | held | audit: 79 kB and 1.3 s, after 3.4 million updates of 2,001 keys |
| P89 | What a retired key had signed stays, even… | held | both records |
| P90 | A value taken on a period has delayed,… | held | probe `thin_heavy`, 64 kbit/s: nothing lacked up to `as_of` |
| P91 | A node steps down to a period by… | held | in part, `thin_heavy`: it stepped down for its link. Not stepping up, nor budgets |
| P92 | History, trends and exports have each author's updates… | **broken** | logbook-2 to logbook-4 |
| P93 | No limit drops current state, or a node's… | held | third: the site `retention`, and two cases |
| P94 | History never fills a disk: it leaves 2… | held | third: the site `retention`, and a case |
| P95 | A trend counts a reading at its source… | held | one probe in a small fleet (explore_more.py, `sundry`) |
| P96 | An export's file appears only whole, and resumes… | held | in part, one probe: a plain export, not resumed |
| P97 | A bridge acknowledges a message only once it… | held | record 102. Record 101's complaints are put down to the harness (above) |
| P98 | A bridge's value is good only while it… | held | record 102. Record 101's complaints are put down to the harness (above) |
| P99 | A malformed or oversized message marks its key… | held | in part, audit, MQTT only: bad UTF-8, 300 kB, broken JSON and a long unit |
| P100 | A bridge calls a turbine free or safe… | held | record 102. Record 101 has 21 complaints; the two that I read are while a liar stood in for the node. The rest were not traced |
| P101 | A bridge proposes only the plant's latest word,… | held | both records |
| P102 | A plant's false retracts, even from the queue,… | held | both records |
| P103 | An OPC UA true answers a retraction only… | held | third: four cases |
| P104 | --publish sends each final decision in order, with… | held | both records |
| P105 | Sparkplug: a death, a gap or an unreadable… | **broken** | known bridges-3, where aliases move. Cases of a death and of historical values hold |
| P106 | OPC UA sessions are always signed and encrypted,… | held | in part, third: the site `opcua`, and two cases of certificates |
| P107 | A report to /v1/listening counts for ten seconds… | held | audit: an old ticket, another connection, and a report that lapsed |
| P108 | The roster changes only by a motion of… | held | probe `motions`: too few, doubled, reused and lapsed approvals, the wrong node, too much weight. A set-time motion never lapses, by design |
| P109 | A motion gets one verdict, through one node,… | held | probe `motions`: too few, doubled, reused and lapsed approvals, the wrong node, too much weight. A set-time motion never lapses, by design |
| P110 | A newcomer votes. A removed or expelled member… | held | both records |
| P111 | A key is replaced with no hand on… | held | both records |
| P112 | A change of roster that one member has… | held | both records |
| P113 | The stewards' handover leaves no gap. Their override… | held | one probe in a small fleet (explore_more.py, `sundry`) |
| P114 | Refounding keeps the order, lockouts, observed state and… | **broken** | known refounding-1. The site `refounding` and a case hold |
| P115 | What only a dark survivor knew can add… | held | in part, third: one case of holds |
| P116 | A node finds another path by itself: a… | held | third: the cases of verdict-1 and verdict-2 |
| P117 | A node with no uplink does all its… | held | probes `v6_local`, `v6_ula`: carried over IPv6 LANs |
| P118 | A farm behind one shared uplink takes about… | held | in part, third: eight of 30 nodes stayed live on one uplink of 2 Mbit/s. Their p99 of 6.3 s missed the lab's goal of 5.7, as is known. No gateway died |
| P119 | A link of 64 kbit/s is live, gives… | held | record 102, `thin_needed`, `thin_heavy`, with up to three thin nodes. With all seven thin see the leads |
| P120 | A vessel with 20 s of link at… | held | `windows_512`, GEO. On 64 kbit/s it does not always keep up (leads) |
| P121 | lans limits where a node announces itself and… | held | third, a probe that captured each interface: `[]`, a named LAN and the default |
| P122 | Commands exit 0 only if final, 3 if… | held | third: the site `office`, and the case of audit-5 |
| P123 | doctor names what is wrong, a cut is… | **broken** | logbook-5, and `doctor` in logbook-1 |
| P124 | members --what-if says rightly whether decisions would go… | held | probe `motions` |
| P125 | The demo, the README's and guides' commands, and… | held | in part, third: the site `demo`. Not the guides |
| P126 | A 0.1.0 fleet moves by the stepping stone… | held | in part, third: the cases of `upgrades.py`, on stored folders. No stepping stone was run |
| P127 | New rules begin once four fifths of the… | held | in part, third: the site `upgrade`, and a fleet of 0.2.0 that moved node by node |
| P128 | A disk keeps all through an upgrade or… | held | in part, third: the site `upgrade` and the cases of `upgrades.py`. No package was removed |
| P129 | /openapi.json describes every field, and clients generated from… | held | in part, audit: 58,816 answers against the schemas. The fields inside `request` and `act` are not described. No generated client |
| P130 | Each error is an RFC 9457 body with… | held | both records |
| P131 | Lists are paged by next with nothing skipped,… | held | both records |
| P132 | The console never shows pending as final, or… | held | in part, third: two cases in a browser |
| P133 | Others' text can't drive the page or the… | held | in part, third: the terminal only |
| P134 | No honest member is convicted. One key on… | held | both records |
| P135 | A replaced key convicts for ten minutes, and… | held | third, a probe: a proof that came 5 s after a new key expelled. One after 630 s did not, nor one after `--stolen` |
| P136 | None of the listed liars splits or stalls… | held | record 101: four forkers, of the kind `fork` only |
| P137 | A node that catches up believes only certificates,… | held | in part, third: the site `captured`, with three kinds of liar. No older roster |
| P138 | Liars can take disk, memory and link only… | held | in part, third: floods at the site `captured`, and a case of dials. Memory was not measured |
| P139 | A signature holds for one fleet and one… | held | in part, one probe: a proof under another genesis |
| P140 | The network can't read or alter a packet,… | held | in part, third, a probe: no plain text in 9,588 captured frames, and 5% that were altered changed nothing |
| P141 | No bytes from a peer, a client or… | held | in part, one probe: 20,000 random datagrams |
| P142 | No /v1 route answers without a token, and… | held | in part, one probe: a viewer's role and a revocation |
| P143 | Beyond loopback the API needs TLS or a… | held | in part, one probe: /metrics only |
| P144 | Root's commands reach only what the node's user… | held | third, a probe: links in place of 21 files led five of root's commands nowhere. Also the site `office` |
| P145 | No token takes more connections, memory or keys… | held | in part, audit: streams only. Status, NOT isolated and a second token were still served |
| P146 | A body has 30 s and 1 MiB… | held | in part, audit: 408 at 30 s, 413, and closed at 120 s. Not an unread answer |
| P147 | A batch has up to 10,000 updates; a… | held | in part, one probe: key, string and batch sizes |
| P148 | An author has 200,000 keys in 16 MiB,… | held | in part, one probe: a full set only |
| P149 | With 1,024 decisions pending a node answers 429,… | held | in part: 429 in probe `flooder`. Not `busy_key` |
| P150 | wait and proof_wait last 300 s at most.… | held | in part, audit: the forms of a register. Not the 300 s, nor an empty file |

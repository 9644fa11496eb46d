# Measuring the link

**The problem.** A node spent the rate that it was told. On 480 real processes, fading one link in five to 500 kbit/s took the p99 to
final from 4.3 s to 174 s, and the mean traffic offered from 760 to 1,540 kbit/s. Senders each minded their own uplink, and nothing
owned a downlink. [delivery.md](../../docs/design/delivery.md) says what was built.

## Where the owner sits

The first plan kept it in the node, with timestamps on the neighbours' summaries. That was dropped before it was built: the node can't see
acknowledgements, retransmissions or the order of packets in a burst, and can't pace a message of 256 kB. Under the node it sees them all,
and no caller can get credit wrong. The price is two transports to keep alike, the real one and the simulator's.

## Two estimators

Both take the median over the peers, and share everything but `shaper/estimator.rs`.

- **Delay target.** One LEDBAT++ controller on the median delay, with a target of 60 ms. It is a quarter of the size. It is in the history as
  "Try one LEDBAT++ controller on the median delay as the estimator" (b7fc54d). It had one try and no periodic slowdown, and the other had several rounds of tuning on this table.
- **Bounds.** Each packet's delay and the bytes ahead of it bound the rate. This one was kept.

These are simulated, with shapers only: `cargo run -p tidewatch-mesh --example weather`, which also defines the cases. Each cell is the worst of
three seeds, as up / down, over 80 s that begin 10 s into the weather. *Paced* is kbit/s of all but decisions. The waits are those of
decisions in the modem, in ms, and include their own burst: 45 ms at 2 Mbit/s, and 225 ms at 400 kbit/s. *Drops* means that over 1% found the buffer full.

| Case | Bounds: paced | p50 | p99 | Delay target: paced | p50 | p99 |
|---|---|---|---|---|---|---|
| calm | 349 / 341 | 21 / 0 | 47 / 8 | 345 / 337 | 20 / 0 | 40 / 7 |
| calm-greedy | 1,597 / 1,688 | 32 / 82 | 210 / 470 | 948 / 1,002 | 24 / 4 | 478 / 519 |
| third-400 | 174 / 163 | 134 / 60 | drops / 309 | 0 / 107 | 96 / 28 | 187 / 175 |
| third-650 | 327 / 301 | 77 / 20 | 186 / 123 | 320 / 318 | 66 / 22 | 171 / 118 |
| third-900-greedy | 585 / 595 | 57 / 35 | 548 / 409 | 317 / 390 | 49 / 20 | 446 / 345 |
| all-1000 | 342 / 351 | 44 / 4 | 94 / 36 | 336 / 331 | 40 / 3 | 81 / 31 |
| all-500 | 232 / 233 | 89 / 41 | 234 / 337 | 1 / 2 | 76 / 6 | 151 / 24 |
| deep-buffer | 257 / 246 | 146 / 89 | drops / 3002 | 1 / 85 | 77 / 10 | 1719 / 2463 |
| short-buffer | 573 / 523 | 77 / 39 | drops / drops | 666 / 553 | drops / 59 | drops / drops |
| jitter | 1,589 / 1,680 | 31 / 50 | 188 / 467 | 934 / 1,028 | 23 / 4 | 342 / 502 |
| 4-nodes-jitter | 885 / 1,689 | 11 / 18 | 575 / 398 | 1 / 1,126 | 1 / 4 | 2 / 454 |
| loss-10% | 1,348 / 1,450 | 29 / 46 | 512 / 424 | 826 / 959 | 24 / 5 | 499 / 502 |
| tcp | 185 / 235 | 532 / 446 | drops / 600 | 0 / 21 | 498 / 430 | drops / drops |
| tcp-greedy | 666 / 676 | 459 / 449 | drops / 598 | 0 / 21 | 339 / 405 | 588 / drops |
| geo2-600 | 329 / 328 | 102 / 53 | drops / 1012 | 81 / 235 | 69 / 44 | 449 / 262 |
| leo-handovers | 12,106 / 11,779 | 31 / 4 | drops / 100 | 13,380 / 13,162 | 67 / 44 | drops / drops |
| leo-500 | 317 / 247 | 95 / 44 | drops / drops | 332 / 287 | 97 / 66 | drops / drops |
| 9-nodes-128 | 90 / 96 | 84 / 226 | drops / drops | 53 / 57 | 51 / 51 | 410 / 285 |
| 3-nodes-300 | 254 / 255 | 45 / 73 | drops / drops | 164 / 179 | 13 / 31 | 416 / 378 |

The delay target keeps shorter queues, but it can't tell a round's own burst, jitter or another's download from congestion. So it starves
telemetry in just those cases, and reports a 400 kbit/s uplink as 16, which would make a follower of a node that can vote.
Bounds pays with longer queues on a link that it fills, and it overflows the buffer now and then on links of 400 kbit/s or less,
behind a buffer of 3 s or of 100 ms, and at handovers.

## Whole fleets

Full telemetry, geo, nothing configured, one run each, with all but the last two changes to the estimator. The p99s rest on 50 to 330 decisions.
A third of the links fade to 400-900 kbit/s with 3% loss in bursts, or all fall to half their rate.

| | p99 to final, calm | faded | p99 age, calm | faded | Mean kbit/s sent, calm | faded |
|---|---|---|---|---|---|---|
| 24 real processes, a third fade | 2.6 s | 3.8 s | 1.1 s | 26 s | 502 | 439 |
| 60 simulated, a third fade | 5.0 s | 7.0 s | 2.1 s | 20 s (2.7 s between clear links) | 529 | 518 |
| 60 simulated, all at half | 3.7 s | 5.9 s, and one took 14 s | 2.1 s | 4.5 s | 529 | 492 |

With no telemetry and a slightly older estimator, 160 simulated nodes went from 3.6 s to 6.9 s in the same fade, and their traffic *rose* from 148 to 208 kbit/s with no
buffer overflowing. That is the repair of rounds, which no credit holds back. A faded node's telemetry is old because 400 kbit/s can't bring all of it.

## Wrong guesses

- **That the loss of reports shows the loss of packets.** A report is first in its burst, so it survives a full buffer. A 512 kbit/s uplink read as 4,491.
  Reports now count packets.
- **That heavy loss with no queue should cut the rate.** It spirals down under random loss. Now it only keeps the rate under twice what arrives.
- **That 50 ms is more than any jitter.** With 192 ms at each end, idle links read as 14 kbit/s and their nodes became followers. Jitter is now measured for each peer.
- **That one deep, growing delay is a fade.** The searching adversary lengthened a route by 1.7 s and left a clear link at 87 kbit/s. An idle link is now
  cut by half at most, a queue that outlasts our giving way restores the figure, and an untested figure lapses.
- **That grants should add up to what is spare.** A thin vessel that fetched a ledger from 14 peers then used half its link, since each grant came after its demand had moved on.
  Overcommitting mended that, and at first made a queue of 2 s in a deep buffer, until any congestion reset it.
- **That serving one asker at a time would hasten a vessel that alone holds heavy events.** It did not, and was not kept.

## Left open

- A node that *starts* on a link of about 100 kbit/s with no cap overflows it with handshakes and pushes for 10 to 20 s. With no cap, a ledger took just over twice
  the time that the link allows, so the stories of thin vessels still set caps.
- A link that is never filled is often overstated: 2,000 for one of 650 kbit/s under full telemetry, and for one of 96 that carried 50. Such a node keeps its part
  in the rounds until it overflows, though its bursts are slower than its neighbours'.

## The estimate and the credit, as they stood at f7e1ea2f

| Most peers' samples show | The estimate |
|---|---|
| More delay than the bytes ahead and jitter explain | Falls to what was delivered. Nine tenths of it are used, so the queue drains. |
| A queue that stays when we give way | It is another's, or a longer route. The node takes back up to half of the link. |
| Loss, but no queue | Stays, unless under half of it arrives. |
| Bursts that went through faster | Rises at once. |
| Nothing either way | Creeps up near the last limit, and climbs elsewhere. |

The rest of the node, and its neighbours, go by a steadier *capacity*, which falls only on repeated evidence, or when a deep queue shows that it has halved. It is taken for
2 Mbit/s until the link has shown otherwise, and again when a low figure has gone untested for a while. `up_kbit` and
`down_kbit` in `config.toml` only cap it. `tidewatch status`, the console and `tidewatch_link_*` in `/metrics` show it.

**The downlink belongs to the receiver.** It grants each sender a rate, by what that has used and the class that it says is waiting.
Credit lapses after four seconds, so a node that can't be heard is sent only decisions. While senders wait and the link has room, the
grants may add up to three times what is spare, because a grant takes a round trip to follow its demand. A queue ends that.

**A request carries its own credit.** Spread over fifty neighbours, a faded link's credit is some 200 bytes a second for each, and a
certificate took ten seconds to come. So the node tells its shaper who owes it a certificate, entries, a ledger's pieces or a round, and
those peers are granted their rate in the packet that asks, and keep it if they are late. Such answers may take a third of the downlink however full it is.
While the node is behind and waits for them, that credit serves for nothing else, all other senders keep a tenth of theirs, and its own telemetry keeps a twentieth of the uplink.

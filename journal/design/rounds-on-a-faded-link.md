# Rounds on a faded link

**Problem.** With a third of 480 links faded to 400-900 kbit/s and 3% loss, proposals at those nodes took 10 to 12 s at the median, and the
last node was a minute behind. A vessel on 128 kbit/s learned its verdicts after 16 s at the median and 31 s at worst.

## What we found

Counters in the simulator, never committed, showed four faded nodes in ten over two rounds behind. Reading the code gave these reasons.

- **Loss makes rounds rough.** At 3%, most nodes miss some event by both paths. With no telemetry and no queue over 0.1 s, a round had 440
  bodies and took 2.5 s. Its sums come to some 70 kB in one burst, and a modem at 400 kbit/s holds 30.
- **Holes were mended one round after another**, no quicker than the fleet made them. Two rounds back, each answer also waited for credit.
- **A resting node lapsed from `live`**, since it showed its marker only after missing eight heads.

## Options

| | |
|---|---|
| Push a certificate for each verdict | Not built. Every member would attest in every round, and the processor is what is short. Certificates come every twelve rounds, so a follower can't meet 15 s. |
| No patience in rough rounds | Simulated: rounds still took 2 s, and repair rose severalfold. Never committed. |
| A narrow link takes only rows or only columns, and asks one neighbour where others ask six | **Kept** |
| Ask for what the round above cites, in all rounds at once, and answer without credit | **Kept.** Whole rounds still wait for credit, since they are asked for many at a time. |
| Rest by rank among one's partners, and not by chance in each rough round | **Kept.** By chance it took 30 s for enough to rest, and now most who will do so rest within 10. |
| Believe a low figure for as long as bursts queue | Tried in 78cb457, and taken out. See below. |

## Figures

480 real processes on one machine with all 32 cores busy, one run each. Calm is 4.0 s at the median. Seconds, as p50 / p99.

| | First 30 s, at the proposer | After that | At the last node | Fewest live | kbit/s out, calm and faded |
|---|---|---|---|---|---|
| Before, over a longer fade | | 10-12 / 20-23 at faded nodes | 56-80 at p99 | | |
| One direction, and holes together | 13.5 / 22.5 | 8.3 / 12.7 | 12.8 / 24.5 | 389 | 565, 666 |
| And rank, markers at once, and the longer belief (78cb457) | 11.5 / 26.1 | 11.2 / 19.2 | 16.1 / 22.7 | 462 | 563, 627 |

**The target of twice calm is missed**, and traffic still rises by a tenth or more. A third run never left rough rounds after its founding, and had a p99 of 64 s. Its
nodes got half their ticks from the first second, while other work ran on the machine, so we count it void.

In the last row only half of the faded knew that they were. Busy processors had made the clear links read as 1.6 Mbit/s, the longer belief kept
them there, and the bar was half of the neighbours' median. The belief is gone, and the bar is now two thirds of the neighbours' upper tercile. With that, on 56 virtual cores (bb6666a),
a fade of three minutes had a p50 of 6.3 s and a p99 of 20.4 s at the proposer, and 59 s at the last node. Traffic rose from 661 to 686 kbit/s.

What remains is that a quorum needs at least one faded member, and that rough rounds take over 2 s whether or not anyone is behind.

## 128 kbit/s

We had taken such a link for too thin for the DAG. It had only spent its one attempt on handshakes with partners that it could not afford. Now it sheds those
at once, its attempt runs from its first ledger, and it asks for each round a round ahead. Simulated, `freshness thin-vessel --nodes 64`, with no rate configured:

| Its verdicts, from 30 s after its start | p50 s | worst s |
|---|---|---|
| Following | 14.6 | 19.6 |
| On the DAG, asking for a round when the last has come | 7.7 | 13.3 |
| Asking a round ahead | 5.9 | 9.2 |

In its first 30 s they still take up to 35. At 480 a wholly rough round is more than this link can bring, and it would follow again.

A first version gave a new attempt to any node that was current. One on 90 kbit/s then stayed far behind without following, so now it must be level too.

A short `three-days-dark` ends with this vessel's observed state behind. Its link was full throughout: a first copy of 150,000 keys is about 4 MB, which
took it 340 to 365 s in the simulator. A run must be longer than that.

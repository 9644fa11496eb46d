# QUIC on the node's own tick

> *Partly superseded.* For congestion, see [measuring the link](measuring-the-link.md).

## The problem

A voting node sends a few hundred small messages a second, spread over 24 links. All in, it may use
0.04 of a core, or 480 of them will not fit on one 32-core machine. We allowed the transport 0.01.
Our first sketch had measured `quinn` at 150-200 µs a message, which at 200 a second is the whole
allowance for the node.

## What we tried

`cargo bench -p tidewatch --bench transport` runs 25 endpoints over real sockets and a relay with a
600 ms round trip. Each sends four 250-byte datagrams on a 20 ms tick. CPU is the endpoint's thread
alone, sending and receiving, and includes waking the relay. Two runs of each, on a machine that was
busy with builds:

| Driver | Core | µs a message | Packets/s | Overhead a message |
|---|---|---|---|---|
| `quinn` on a single-threaded tokio, defaults | 0.055, 0.043 | 272, 216 | 341 | 101 B |
| The same with ack-frequency (250 ms, 10 packets) | 0.028, 0.030 | 137, 151 | 213 | 65 B |
| `quinn-proto`, driven by the tick | 0.015, 0.017 | 76, 84 | 214 | 60 B |

The two `quinn` rows are modes of that benchmark in commit 0ce6903.

Ack-frequency accounts for the packets. We put the rest down to waking: `quinn` wakes for each packet
that arrives, and each time its caches are cold. Driven by the tick, the thread wakes 50 times a second
and reads whatever has come.

## What we chose

`quinn-proto`, on the node's thread. It nearly halves the cost, and needs no channel between the links
and the node. It has a price: a packet waits 10 ms on average for the next tick, at every hop. The node
would have made it wait anyway, to verify signatures in batches.

In this benchmark we missed the 0.01 that we had allowed.

## Wrong guesses

- We planned on `recvmmsg` and `sendmmsg`, and started without them. In a profile of 480 real nodes,
  `recvfrom` was 1.5% of a node's CPU, and `sendto` 7.1%, of which 6.5% was inside the UDP stack and
  would be paid for each packet anyway. We never added them.
- We expected a long `max_ack_delay` to make acknowledgements ride on data. `quinn-proto` adds an
  unforced acknowledgement to a data packet only once a round trip. So we ask the peer to
  acknowledge *every* packet, and hold a packet back for 210 ms if it would carry nothing else. That
  gave no fewer packets than plain ack-frequency in the table above. It does mean that any data packet
  reports a loss at once.
- The first test that moved a vessel to a new address tripped a debug assertion in `quinn-proto`:
  holding packets back let the old path's loss timer fire on a new path with nothing in flight. After
  a move, a link now sends before it runs any timer.

## Congestion

There is no loss-based controller. On a link that loses 1% to weather, our first sketch measured
Cubic at 0.54 of 2 Mbit/s. And all of a node's connections share one dish, which none of them can see
alone. The node's budget paces their sum, and a fixed window bounds what is in flight. The cost is that
the rates in `config.toml` must be true: a node that overstates them floods its own link.

# Paths belong to the member

## The problem

A week's trial in namespaces left a platform isolated whenever its one address stopped working: with a vessel alongside,
with fibre to a neighbour, with a second uplink, and after a change of address. With routes made by hand it was live in
4 to 12 s, so only the finding of paths was missing. Two field cases added a path that drops full packets unnoticed, and
a socket at `[::]` that could not link to IPv4.

## What was chosen

The decisions are in `mesh/src/paths` and `mesh/src/mesh/calling.rs`. The transport only binds, resolves, listens to mDNS and reports.
Only the chosen designs were built. The figures for the others are arithmetic.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Which list is newest | A counter with random steps. A member that is shown its own higher list signs above it. | The wall clock: one list signed in a wrong year would win for ever. The ledger: an address would enter verdicts, and need a quorum just when there is none. |
| How lists spread | Offered by version, fetched once. A new link compares a digest in 32 parts. A member at its roster address signs none. | Pushing: 420 changes at once on 45 links are 1.9 MB a node, or 7.5 s of its link. Signing anew on a period: 420 checks a node in each. |
| How a link moves | A new handshake, while the old link serves. | QUIC's migration moves only the end that dialed, so half the links would need the handshake anyway. It still serves when a NAT's port changes. |
| How uplinks are used | One at a time, with a socket and a shaper each. | All at once: a metered standby would carry traffic, and the node's one budget would have no one link to describe. `IP_PKTINFO` on one socket: a control message on every packet. |
| How a standby is tried | With one real link. | A ping of its own: one more thing for the transport and the simulator, which would not show that a handshake passes. |
| How a NAT is found out | Most neighbours see another address than ours, or three members that were asked to call did not get through. | The first alone misses a firewall, and a NAT that keeps the port. |
| How two behind NATs meet | A common neighbour tells the other to dial too. | A relay of packets: members already relay what matters. |
| Floods of a third party | A vain dial is charged to whoever named the address, and to the host: 24 at once, then one in two minutes. | Charging the /24: one provider's pool would share an allowance just when all move to it. |
| A path that loses full packets | Keep the link, name it, and dial other paths. | Hanging up: lockouts still pass on it, and no handshake would. Smaller packets: QUIC has a floor of 1,200 bytes. |

A vain dial is about seven packets of 1,200 bytes. So if liars got all 480 nodes to dial one host, it would get 0.27 Mbit/s in the long run.

## Figures

Meshes alone, 105 platforms and 15 vessels unless said, on simulated lossless links with a round trip of 600 ms
(`cargo test -p tidewatch-mesh --test paths -- --nocapture`). Times are until every partner is linked.

| Event | Seconds |
|---|---|
| A cold start | 2.5 |
| An address changes | 4.8, and under 1,000 bytes a node with the changes of route |
| The first uplink fails, among 40: a platform, a vessel | 5.4, 2.7 |
| It returns, until the last link is back | 15 |
| Every first uplink fails; all return | 4.9; 25 |
| A cold start with two thirds behind cone NATs, firewalls, symmetric NATs | 9.3, 13.6, 4.5 |

Sending and receiving cost what they did. `benches/transport.rs` gave 77 to 79 µs a message at 4a65256a and 75 to 82 after, both with a
median of 78, in five pairs run side by side (real sockets, dev profile, a loaded machine).

## What went wrong

- With two thirds behind symmetric NATs the fleet made 28,277 dials a minute, for ever. The first guess was that a link which was
  called back did not count as drawn, so its caller drew again. Mending that left 23,071. The cause was that 85 nodes each wanted 24 links
  of 35 platforms with room for 32. A node now wants fewer in proportion to the platforms that it can link to, which leaves 140.
- The address that neighbours see was first decided within each family. One liar could then be the whole majority for IPv6.
- A dial on a LAN first stood in the way of a dial by the sky to the same member. A stranger who announced every member could so keep a vessel from dialing at all.

# Dialing from a fresh port

## The problem

outside-8: a vessel's node started five seconds before its Linux router loaded the NAT rule, and was still dark 150 s later, on real processes. The router had made an untranslated entry for each flow, and the node's own dials refreshed each entry before it could expire.

## Options

Only the last was built. The others were turned down by reasoning.

| Option | Why not |
|---|---|
| Stop dialing until the entries expire | Timeouts differ between routers, some state never expires, and every return from an ordinary cut would be slower. |
| While nobody answers, also dial from a fresh port | At the end of an ordinary cut the two dials race, so half of the links would use a port that takes no calls, and peers would report that port as the node's address. "Nobody answers" is also false for two nodes that are linked to each other behind one router. |
| **Probe from a fresh port, and dial from it only on evidence** | Chosen. |

A dial that has had no packet for two seconds sends one QUIC packet with a reserved version from a new socket. Every release answers that with a Version Negotiation packet and keeps no state, so the wire format is unchanged. If the probe is answered and the dial still is not when it times out, the node dials again from the probe's socket. That socket belongs to the link, takes no calls, and closes with the link.

## Cost

One packet of 1,200 bytes and one socket for each unanswered dial. A dial of a node that ignores calls is made twice. Paths on a LAN or within one machine are never probed. At first only loopback was left out, and nodes then dialed round the cuts of rigs that run a whole fleet on one address and cut it by ports. A path that has bad state and also loses large packets is not mended, since the probe is large.

**Tests.** `tests/cases/routers_and_hosts.py`, in network namespaces with a real NAT.

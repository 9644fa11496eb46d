# Any member carries

## The problem

A platform with a dead dish stayed cut off beside a live vessel. Finding the LAN was not enough. Routes count a vessel as a hop
further off, so only its neighbours had a route to the platform, and the platform went on waiting for partners. And eight platforms
behind one uplink each fetched everything: among 12 real nodes their p99 was 6.2 s, against 2.1 s in the calm (on a very busy machine).

## The lab

On loopback a node has no interface to lose, and no multicast. So a scenario with a `[network]` gives each node a namespace, and the lab's
own routes between them through the same netfilter queue. Other scenarios run as before.

- NAT is the kernel's, in the node's own namespace, so the emulator sees only public addresses. A new conntrack zone is a NAT that has forgotten its flows.
- Neighbour entries are fixed, since ARP's table is shared by all namespaces.
- We did not try TUN devices, which would copy every packet through the lab.
- A goal is held against the calm of the same run. On a starved machine that calm is slow too, so "met" there says little.

## Carriers

A node says how many LAN hops it is from the sky, and whom it carries. A carried node is lean, so hosting does the rest. Among 49 simulated nodes the slowest
of five lockouts through a vessel took 9.6 s against 3.3 s, until hosts carried bids. Real runs then showed two places that took the LAN for the uplink:

- Telemetry for a LAN counted against the vessel's 512 kbit/s, and the platform's view was up to 53 s old. LANs now have room of their own. That gain was not measured.
- A carried node timed itself by its LAN's round trip. With eight of 30 simulated nodes behind a gateway, the sky's took the p90 from 5.3-5.7 s to 4.6-4.9 s.
  We guessed that this would bring the p50 back to the calm's, about 3.3 s. It went only from 4.4 to 4.2 s. That is the pace with bidding closed, and the cause is not found.

## One copy for a farm

Those who share an uplink defer to the first among them. It is a setting: one public address is no proof behind CGNAT, and a measured shortage ends as soon as they defer.

| A deferring node keeps | Copies that eight of 49 take, simulated, under light telemetry |
|---|---|
| No link by the sky (4a65256a) | Not run. A gateway could have held back a NOT isolated for ever, while it passed on the rounds. |
| Three to five | 1.5 to 1.7 |
| Exactly three, which the far end may shed | 1.7: handshakes cost more than the spare links had |
| Two that stay, and nobody dials it as a relay | Under 1.5 |

Eight of 30 real nodes under full load, with the last, took 598 kbit/s where one had taken 509.
A farm whose gateway withheld was dark for over a minute while it waited to starve. A guest now turns to a host by the sky once its carriers have failed.

## The grid behind NAT

With 70 of 105 platforms behind NAT, among 120 simulated nodes with no telemetry. The calm p50 is 3.1 to 3.4 s.

| | p50 | p99 | Busiest uplink, kbit/s |
|---|---|---|---|
| Cone, where introductions keep the grid whole | 4.2 | 4.8 | 204 |
| Symmetric, all relaying | 7.7 | 14.6 | 656 |
| Symmetric, and those shut off from a quarter of their partners don't relay | 3.4 | 3.9 | 823 |

The last row also had 15 s more to settle, and newer code for dialing and for the rounds, so the gain is not of that change alone.
We did not build a grid of only the platforms that take calls: it would move on a member's own word.

Where whole columns have no relay, an event has one path. There, among 49, the slowest of five lockouts took 5.4 s against 3.3 s, which misses the goal of 1.5 times.
Feeds for a node's own lines did not mend that. The story of symmetric NAT holds only the median.

## Real processes

30 nodes on geo links under full load, one run each, on a machine that other work kept full. Seconds, with the goal in brackets. Every promise held.
A live time under 3 s means that no look found the node otherwise.

| Scenario | Live | p99 |
|---|---|---|
| `vessel-alongside` | 3.7 (20) | Final 6.3 (9.4), word 6.1 (9.5), permit 10.8 (19.7) |
| `fibre` | 1.2 (10) | 6.4 (9.5) |
| `two-uplinks`, `new-address` | 1.6, 2.1 (10) | |
| `provider-outage` | 13.6, and a new verdict at 11.0 (20) | |
| `cgnat` | | 4.3 (6.2) |
| `cgnat-symmetric` | | 6.6 (8.4), on a starved machine |
| `one-uplink-farm` | | **6.2 (5.7), missed.** After the two cures above 6.2 (7.2), met only because a starved machine slowed the calm |

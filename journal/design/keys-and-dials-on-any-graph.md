# Keys and dials on any graph

**The problem.** Independent testers halted fleets that had no liar and a quorum up: by a new key, a move, or an outage of 90 s. In each, a short cut decided whether something was tried at all.
The simulator hid the first kind, since its stewards handed each host its new chain. `Stewards::switch_unaided` does not.

## Keys

A key keeps its links until the certificate that retires it. On any handshake, whoever is ahead gives successions. A node switches when its own chain says so.

| Option | Verdict |
|---|---|
| Hand over the certificate just before hanging up | One lost packet, or one dark member, and the halt is back. |
| A new message that pushes successions | Not needed. A request for successions tells its sender's epoch, so whoever is behind asks back. A node of wire 9 already answers such a request. |
| Give successions to any caller | Rosters have names and addresses. The end that is ahead always knows the other's key, so a stranger need get nothing, and a retired key only its own fate. |
| Answer calls under both keys | It would not help a node that does not know its caller's new key. |
| One place for a visitor | Sixty vessels would put each other out, or one stranger hold it. There are eight, one for each address. |

Visitors together get one check of an answer in a tick, and a tenth of the uplink. A current node turns unknown keys away at the handshake, as before.
Strangers at eight addresses can compete for the places of a node that is behind.

The dial under the next key stays, since a node of wire 9 tells a former key nothing.

## Dials

| Option | Verdict |
|---|---|
| Delete the lower limit for dark members | Their probes would spend what is kept for their return. They have their own count instead. |
| A floor that goes to the first unpaid path | That is links-3 again: a dead address starves the next. Addresses take turns. |
| Charge every subnet | All of one provider's standbys may share one, and a fleet that fails over would throttle itself. One that holds a member is free. |
| Let in every caller with no route | A third of the fleet that returns at once has none. Only one that was turned away and has come back gets in over the cap. |

## Large packets

QUIC can't be told to fill less than 1,200 bytes. Small writes would not do either: it joins lost ranges when it repeats them, and pads its handshake. So packets are cut beneath it.

Once they are, large ones are acknowledged and the path seems mended. So only a whole probe counts, which is known by the instant at which it left.
The first probe never left, which showed [another fault](../bugs/in-0.2.0/paths-2-retransmissions-were-never-paced.md).

The options that were turned down were argued, and not built.

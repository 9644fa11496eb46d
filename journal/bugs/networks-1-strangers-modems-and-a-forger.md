# Strangers, modems and a forger

Found by the cases of `guests.py`, `moves.py` and `strangers.py`, on real processes of d2c205f0 in the dev profile, under a load of 90 to 200 on 32 cores. None gave a wrong answer.

| Bug | What happened | Cause, from reading the code |
|---|---|---|
| Mended | With default settings, a stranger on the Wi-Fi had a platform send 442 packets in 30 s to a machine on the plant's network. It now sends none. | An announced address was taken if it lay on any LAN, wherever it was heard. |
| networks-1 | After 4 false announcements of each of two members, or 300, they had not linked in 120 s. With none, a lockout took 6 s. | The mesh keeps each member's four lowest addresses. The transport keeps the first 512 services. |
| networks-2 | 80 announcements drew some 800 packets, or 1 MB, in a minute to a third party on the same LAN. | A dial on a LAN is charged to nobody. |
| networks-3 | The default route moved to a second modem, whose provider drops foreign sources. The platform had no link 120 s later. | `tidewatch new` puts the platform's own address in `peer`, and the dead interface still has it. |
| networks-4 | The only carrier forged, and was restarted honest. The platform's lockout was ordered, but it could answer no read 120 s later. | Most likely the hour for which a forger's sums are refused. |

Our first tries at networks-1, with 4 and 20 announcements, held only because the stranger's address sorted after the true ones.

## The cures

All five cases now hold, unchanged.

| Bug | Cure | Not chosen |
|---|---|---|
| networks-1, networks-2 | Each address is announced by itself, with its member's signature. The thread that listens checks it against the roster, so a false one takes no place and draws no dial. | Trying more addresses only raises the number of announcements needed. Charging dials on a LAN would let a stranger use up the true vessel's allowance. |
| networks-3 | If the way to the fleet leaves by another interface than `peer`'s, that is a standby, and links decide which works. | Following the route at once would break a machine that routes by source. |
| networks-4 | A node that gets no rounds forgives its carriers 10 s after it last caught them. | A shorter distrust for all: every forger would cost the whole fleet its checks again. |

A stranger can still repeat an address that a member once signed, or spoil mDNS itself with false records under a member's own service name. Neither was tried.

## What held

- A host or carrier that was killed, paused or cut, and a carrier that withheld, forged, replayed or censored. No read or permit that was asked for after a NOT isolated was final said yes, and no proposal was lost.
- An old folder at a new address, swapped addresses, a modem made anew, and a start before the network. After twenty addresses in a minute, all links were back in 57 s.
- Seven kinds of damage to `addresses.json`, and nineteen odd settings, tried once by hand. Thirteen of those were refused clearly. Nothing warns of a name in `lans` that no
  interface has, or of a multicast or loopback address in `addresses`. An uplink that does not exist is called down.

A node still announces itself, and takes calls, on the plant's network unless `lans` is set.

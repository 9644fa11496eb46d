# An audit: is every field that is acted on signed?

operator-13 was a field of a refounding that no signature covered. This follows each file that a command reads, from its bytes to what is done. It was done by a model, by reading the code,
and then by tests that change every number, string and flag of a file in turn, and shorten every list. Each copy must be refused, or do just the same.

| File | What is checked | Not covered | Test |
|---|---|---|---|
| A motion | The stewards sign the hash of the whole `Motion`, for one fleet. The ledger holds a grant's description against the lockout, and a card's keys against their proof of possession. | The list of approvals, each of which checks itself. `motion show` checks none, and says so. | `tampering::of_a_motion` |
| A refounding | The stewards sign the new fleet's id, which is the hash of a genesis that is worked out from the file. The ledger must hash as certified, and the tail be what the rules give. | Nothing that is used. The indexes of a ledger are rebuilt as it is read. | `tampering::of_a_refounding`, and `rules5.rs` for a ledger in its old bytes |
| A proof | A chain from genesis, a certificate, and a path to the hash of the whole entry | Nothing | `no_field_of_a_proof_can_be_changed` |
| A permit | The same, to a leaf. All that is printed comes from that leaf. | The text around the code, which is not read. Successions older than the roster that is known are passed over. | `tampering::of_a_permit_or_a_chain_of_rosters` |
| `successions.json` | Each is followed from genesis, and must give exactly the roster that is certified. | Where it ends. A shorter chain is an older truth. | The same |
| A draft, from a node | The command works out the challenge and the words from the request. | `operator` and `after`, which are the node's own word. Neither decides anything once a person has signed. | `tampering::of_what_people_sign` |
| `genesis.json` | Its hash is the fleet's id, which every signature names. | It is the root of trust. | |
| A card, a `.pub` file, the register's sheets | They are not signed. What is taken from them goes into a genesis or a motion, which is shown and signed. | | |
| `config.toml`, tokens, addresses, `data/`, a backup, an export's note, a bridge's notes | They are the machine's own, and are trusted as its key is. An address decides only whom to dial. | | |

One field that is acted on is a node's word and not the stewards': the clock of the node that proposes `set-time`. It counts only between the motion's time and its lapse, and moves only deadlines for alarms.

The audit found no new hole.

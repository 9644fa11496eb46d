# Countersigning at any node

**The problem.** [A silent plant now needs a proving](a-manual-report-is-no-plant.md), and so a controller. Controllers are ashore, a draft lived in one node's memory, and vessels only dial out.

| Option | Why it won or lost |
|---|---|
| Two decisions, one for each signer | It needs new rules, a half-proved state in the ledger, and a second wait for finality. No boarding may wait for new rules. |
| A message between the two nodes | It needs a new wire, and routing through relays. |
| **The draft and the signature go as observed state** | Chosen, and the only option that was built. Keys under `$alarms/` already reach every node live, through any relay. The signed bytes and the rules are unchanged. |

Neither node is trusted. The controller's node checks the first signature, and works out the challenge and the text for itself. The draft's node takes the second signature as it would from a client.
A draft is shared a second after its first signature, so two people at one terminal write nothing. Keys begin with the draft's expiry, so readers skip old keys, and a node deletes its own with its next write.

# A change names what it replaces

[Blanks are filled in](a-blank-takes-nothing-away.md) when a change is drafted. Testers then showed three ways in which a draft outlives what it was made from: a motion that waits for its stewards (kept-3),
a cut-off node (kept-2), and an override that misses a visit (tools-12). The first moved a turbine back to a platform whose word made it safe.

The options were argued from the code. Only the last was built.

| Option | Why not, or why |
|---|---|
| Check again at the node that proposes | It can be cut off, or be overtaken before its turn. It is all that rules 6 get. |
| Amend single cells in the ledger | A sheet that was exported and edited has the old platform in plain letters, and would still undo the move. |
| Note when each row last changed | The ledger's layout has no room, and a motion has no date of drafting. |
| A new field in the signed request | Nodes of 0.2.0 could not read an event that carried it. |
| **A hash of the old rows, in a field that is signed already** | Chosen. People sign it among their receipts, and stewards at the end of their reason. Rules 6 pass over both. |

A person's key is part of it only if the row gives a key, or each enrolment would void a waiting promotion.

**Cost.** Two changes to one row can't wait at once. It takes 32 bytes of a change, and 92 of a motion. A motion that is drafted with no node has whole rows and no premise.

**A revocation has none, on purpose.** One that waits in a cut can end a key that was enrolled meanwhile. But its signer may have meant just that key, at a node that had not heard of it. The bytes are the same.
To refuse would leave a lost phone's key in force, and to grant costs an enrolment. It expires in ten minutes.

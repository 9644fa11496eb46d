# A blank takes nothing away

The ledger replaces a row of the register whole, and an empty cell meant "none". Testers made a turbine safe with no word in three ways: a sheet of
positions alone, merged cells, and an open quote. Each lost a cell or a row, and what was lost read as permission.

The options were argued from the code. Only the last was built.

| Option | Why not, or why |
|---|---|
| Amend single fields in the ledger | The cleanest, but it changes a signed format and every verdict on it. |
| Refuse every blank | Every sheet has controllers with no crew, so all would break. |
| Refuse a blank only if another row has a platform | A founding sheet that lacks the column altogether would still pass. |
| Fill every blank from the node's register | The first plan. A stale or captured node could then fill in "needs no word". And a row that names a platform, which used to mean "needs its word", would silently stop meaning that. |
| Fill in names, and never "needs no word" | Chosen. `api/register/filling.rs` does it for sheets, JSON, motions and foundings. |

A name that is filled in can be old. So a turbine's is filled only at a node that has proved itself current, and each signature checks the draft against
the register again. A change that is ordered between the last signature and this one's turn is still overwritten, and so is one that is made while a
motion waits for its stewards. Neither takes away the need of a word, unless the row itself says `false`.

A new row with `false` and an empty platform is taken as it stands, since fleets have such turbines. If only `platform` was merged, that turbine has none.

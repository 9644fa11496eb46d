# The register as a sheet

## The problem

In a week's trial only 26 people fitted one change of the register, a whole sheet was refused, and there was no export. Groups made that worse: a running fleet has to add a cell to every turbine's row.

## Options

| Option | For | Against |
|---|---|---|
| **Send only the rows that differ** (chosen) | A routine edit of a sheet of any length is one decision, all or nothing. No rule and no message changes. | Over about 25 differing rows need several decisions. |
| A larger limit for this one kind of proposal | Atomic, and the words, the record and refoundings work as they are. | 1,500 rows are about 50 KB, against 2 KB for any other proposal. Withdrawals and forwards enclose a proposal, and every thin link must carry it before it can vote. |
| Sign a hash, and stage unsigned parts in the ledger | Atomic, with small proposals. | The signing page could show only the hash. Everything that reads a change from its decision, such as doubts and ended keys, needs a second path. |

The last two were judged on paper, and not built. **So a large change is still not one signing**: `--in-parts` unlocks each key once, but makes several decisions, and a passkey is touched for each.

Parts are off unless asked for, because a half-applied sheet can leave a string with only some of its turbines, and `lockout --group` would lock out just those. The signer does read the parts.

## Details that mattered

- Parts go one after another, and not at once. A node checks a draft against its register, so a person in a new crew can't be drafted until that crew is final. Crews come first, and their removals last.
- An export guards formulas with `'`, and reading a sheet tidies spaces. Both would show as differences, so the comparison maps each exported text back to the register's.
- An export has no `needs_isolation`, which has no effect. Applying it would have flipped that field on old rows, and the ledger refuses any change but of groups to a row that is locked out. So the field is kept.
- Another spelling of a name is refused, and not matched. `T1-1` and `T11` may be two turbines.

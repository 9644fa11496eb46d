# One worksite

**The problem.** The gate, a clear, the alarms and a refounding each picked for themselves among a lockout's locks, dispatch, holds and parts. Each missed whichever had been added last.

**The design.** `Ledger::worksite` gives one value: the other turbines of the string, those that have joined since, every grant with its deadline and vessels, and the stops. It is worked out, and never stored.
What rules 9 add, such as a relieved lock's deadline, is kept by the grant's id in `Safeguards`. So `Lockout` keeps its bytes, and older ledgers open as they are.

An entry's permit still goes by the parts that were locked out, since older rules have hashed it. The node's gate adds the newcomers.

**Not done.** The fields of `Lockout` are still public, so only review keeps a new check from reading round the worksite.

## A refounding

The survivor compares its last ledger with the ledger that the refounding keeps.

| What a turbine would lack | What comes back |
|---|---|
| A stop, or its place under a stop | The stop, with no entry. Under rules 8, a hold. |
| Its plant | The mark. |
| The people on another part of its string | A hold for each of them, unless the string is tied again. |
| A group, or another turbine of its string | A doubt of its row. |

We first meant to put a hold on every turbine that lacks anything. But a hold on a free turbine locks it out, and whoever ends the hold leaves the register as short as before. A doubt ends only when the row is written again.
The survivor also can't tell whether a string's lockout will be granted again, since the new fleet may have locked a part out meanwhile. So it always brings the holds, and rules 9 drop those that the string's tie makes needless.

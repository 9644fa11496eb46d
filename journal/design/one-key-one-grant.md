# One key, one grant

The ledger remembers the fleet's last 4,096 idempotency keys, and 16 of each member. A node looks up the rest before it signs. But it signed that its search held for ever, so a try that
lay on a backup or a dark neighbour was granted beside its repeat (operator-8, leads-25).

The options were argued from the code. Only the last was built.

| Option | Why not, or why |
|---|---|
| Sign the position, and refuse if any later key of that member is forgotten | When 150 nodes return with backlogs, the head of each is forgotten before its tail is ordered. Thousands of saved lockouts would be refused. |
| Have the author look again and sign anew | The id would change under its client, and the author may be gone. |
| Remember a whole backlog for each member | By arithmetic 2 MB more in the ledger, just when thin links are fetching it. |
| Name a lineage of disks in each proposal | A snapshot has the same lineage as what it replaces. |
| **Sign the position, and count only entries of other starts** | Chosen. A process knows its own keys. The ledger keeps each member's last start, and where its run began. |

**Cost.** About 13 bytes of the ledger for each member that uses keys. A backlog that spans a restart can still have its tail refused as `too_old`, if 4,096 keyed decisions come between.

**What is left.** A lock or a revocation is granted in that doubt, so it can be granted twice. To refuse a true one is the worse error. A lockout can be granted twice under rules 6, or if 0.2.0 signed it.

K62 and K63 are as they were. [No bounded ledger](../bugs/a15-a-proposal-older-than-a-thousand-starts.md) can judge a proposal that is a thousand starts old, and the protocol that could has not been tried.
A lost disk could now take lockouts in a cut, but would mostly have them refused as `too_old` days later, so it [still says 503](a-lost-disk-waits.md).

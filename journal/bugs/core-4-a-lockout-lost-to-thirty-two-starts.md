# core-4: a saved lockout vanished after 32 starts of its author

**How it showed.** A tester of the core found it, on real processes. A node saved a lockout that only a dark peer held, lost its disk, and then started 34 times and proposed in each.
When the peer came back it dropped the lockout, and every node answered 404.

**Cause.** The ledger kept 32 [passing starts](../design/judging-each-proposal-once.md), and counted what was older as judged. An author uses one only if no earlier one has anything pending, which a lost or old disk can't know.

**Fix.** Passing starts have as much room as lasting ones, 1,024. To keep a node with a suspect disk to lasting starts would not do:
every first start is suspect, and a rollback may show nothing.

**Test.** `a_proposal_of_a_passing_start_outlasts_a_thousand_more_however_long_they_take`.

**Cost.** A change of the rules. About 20 bytes of the ledger for each start that proposed, and a liar can hold some 9 kB more. At first those beyond the last 32 were forgotten after a year: see [a15](a15-a-proposal-older-than-a-thousand-starts.md).

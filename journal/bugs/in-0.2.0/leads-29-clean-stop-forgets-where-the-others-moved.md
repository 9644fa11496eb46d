# leads-29

Found by an independent tester of suspected faults.

**How it showed.** A clean stop forgets the addresses that a node has just learnt, so a renumbered fleet halts.

**Cause**, from reading the code of 0.2.0. `mesh/src/paths/book.rs:254` saves 2 to 10 s late, and nothing saves at a stop.

**Open.** `leads_cases.clean_stop_forgets_where_the_others_moved`.

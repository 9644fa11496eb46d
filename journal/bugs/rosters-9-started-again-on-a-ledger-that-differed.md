# rosters-9: a node was started again on a ledger that had differed from a certificate

**How it showed.** In the simulator, with a ledger that was altered in the log. The node stopped at the next certificate, as promised, and then started again on the same
data. The package's `Restart=always` does that with nobody there.

**Cause.** Nothing recorded why it had stopped.

**Fix.** It logs `Record::Diverged` and flushes, and no rewrite follows. A log with that record is refused at every start, with the advice to move it aside.

**Test.** `a_node_whose_ledger_differed_from_a_certificate_does_not_start_again`.

**Cost.** A new kind of record. Such a node stays down until a person comes, which also keeps the proposals that only its disk may hold.

# boarding-20

Found by an independent tester of isolation and permits.

**How it showed.** A lock-off that is pending in a cut can't be withdrawn at another node.

**Cause**, from reading the code of 0.2.0. api/asked.rs:403-408: a withdrawal must enclose the whole proposal.

**Open.** `boarding_cases.lock_off_can_not_be_withdrawn_at_another_node`.

# leads-4: a removed node took a NOT isolated after a restart

**Found by** an independent tester of suspected faults.

**How it showed.** It answered "pending", and nobody ever heard it.

**Cause.** It screened nothing until it had been live, which it never would be.

**Fix.** A node that its newest roster has out refuses at once, unless it has a next key. See [the door](../../design/one-door-for-not-isolated.md).

**Tests.** The case `removed_node_takes_a_not_isolated_after_a_restart`.

**Cost.** Nothing.

# connectors-1, record-5, console-control-1: a NOT isolated that began and ended while a node was away never paged there

**Who found it.** Three independent testers, of the connectors, of clients' records and of the console.

**How it showed.** A restart of five seconds or a cut of three was enough. The node called its alarms `current`, and its webhook got nothing. A node that lost its disk also reported an unacknowledged NOT isolated as ended (B6).

**Cause.** Alarms were sampled from the present ledger once a second.

**Fix.** The ledger notes an incident at the entry that causes it, and keeps it until a `close`. Under rules 8 a node goes through the entries that it jumped over. See [the design](../../design/alarms-come-from-the-order.md).

**Tests.** `not_isolated_that_ends_while_a_node_is_down_pages_there`, its like for a cut and a lost disk, `not_isolated_under_rules_8_pages_at_a_node_that_jumped_over_it`, and the drawn stories.

**Cost.** One more decision for each acknowledged incident, and about 150 bytes of ledger for each open one (reckoned). Under rules 8, a lost disk still loses the incidents that have ended.

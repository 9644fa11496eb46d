# ladder-4: a node that is behind takes no NOT isolated for a turbine with a serial number

**Found by** an independent tester of the clients, the connectors and the console.

**Promise.** `docs/locks.md`: anyone may say it at any node, and a node that is behind need not know the turbine.

**How it showed.** Turbine `15401234` was added while a node was cut off. There, `isolated 15401234 --no-longer --key ada.key` said "it was NOT sent" and "Give the turbine's name". After the cut it was safe to board, with no alarm. With seven digits it is barred. In one further run with no key, it was taken for an unknown id: the command said "final" and exited 0, and the turbine stayed safe, with `unheeded`.

**Cause**, from reading the code. `meaning` in `cli/decide/retracting.rs` takes eight or more hexadecimal digits for an id unless the node's register has that name, however old the register is.

**Fix.** Digits that are no known grant's id and no known turbine's name are sent both ways, as they were with no register. Only a whole id is not. To do so only at a node that is not live would miss a cut that it has yet to notice.

**Cost.** If they were an id after all, and the node is behind, the fleet refuses the name later. That raises `unheeded` unless the id has found its turbine.

**Test.** `isolation_topics.turbine_with_a_serial_number_at_a_node_that_is_behind`.

# steward-3: a node destroyed its key for one that was given to another member

**How it showed.** A tester made next keys at two nodes, and drafted the rotation of one with the other's file. Both were then out, and a fleet of four had stalled for good (B23, M9).

**Cause.** A node switched once any member had its next key.

**Fix.** It keeps its key if that member is not itself, as it runs and as it starts. Its log says so at a start.

**Test.** The case `a_node_keeps_its_key_when_its_next_is_given_to_another_member`.

**Cost.** None.

## steward-4: one open port, and a filter that keeps no state (open)

The same tester let only port 7400 through to a node, answers included. It never took up its new key, and nor could `join`, since both asked for the rosters from another port.
`join` now asks from the node's own, which `a_node_joins_with_one_udp_port_open` tests. A running node can't, since its socket is in use under the old key.
To have it start again and ask meanwhile was weighed, and not built: it can't tell this from a cut, in which every start would close its reads. `a_key_is_switched_with_one_udp_port_open` is expected to fail.

# tools-1: a dark survivor's final NOT isolated is not restored

Found by an independent tester of the operator's tools.

**How it showed.** C1 is on T9, which has no platform. In the part of the order that a refounding leaves out, Ann enrols a new key, or the node that she uses
gets one. She then says NOT isolated, and that is final at the dark survivor. Once it has adopted, T9 is `not_needed`, is safe to board and has a permit, even
there. A pending lock under her new key is refused too, and `adopt` does not list it.

**Cause.** `Node::migrate` restores grants from the survivor's ledger, but a retraction only by forwarding its proposal. That is refused as `bad_signature`, or
dropped if `forward_of` does not know the node's key. An entry that lies in a gap is missed too.

**Fix.** The survivor brings each person's bar from its ledger, once for each turbine, as it brings doubts. Under rules 6 that puts the row in doubt instead.
It costs a second retraction where the first is carried over too. What was only *pending* under a key that is left out is still refused: a retraction then raises `unheeded`.

**Cases.** `tools_cases.a_dark_survivor_restores_a_retraction_under_a_persons_new_key`,
`tools_cases.a_dark_survivor_restores_a_retraction_from_a_node_with_a_new_key`,
`tools_cases.a_dark_survivor_restores_a_retraction_that_only_its_ledger_has`.

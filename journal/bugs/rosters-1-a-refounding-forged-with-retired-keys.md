# rosters-1, rosters-2: a refounding forged with retired keys, or approved by former stewards

**How it showed.** One liar with two retired keys certified a made-up ledger in epoch 0. Survivors that had saved epoch 2 adopted it with
no flag, and a second crew was sent to a turbine (rosters-1). An old, true checkpoint also brought back stewards who had been replaced (rosters-2).
The review of d77cf73 found it.

**Cause.** `adopt` checked a refounding from genesis alone, and then compared only the lengths of the two orders.

**Fix.** `Node::check_refounding` holds it against all that the node knows, from its chain, its log and its archive. No flag overrides any of it.

- Its chain passes through the node's newest certified roster, or ends with the very checkpoint that brought that roster in.
- No hash that the node holds differs from the peaks of its order.
- If a later roster is final on the node and not certified, that roster's stewards have approved too.

**Tests.** `a_node_adopts_no_ledger_that_a_roster_it_has_seen_replaced_has_certified`, `a_node_adopts_no_refounding_that_none_of_its_stewards_approved`,
`no_flag_lets_stewards_who_were_replaced_refound_a_node_that_knows_it`, and the case `stewards_who_were_replaced_can_not_refound_a_node_that_knows_it`.

**Cost.** A survivor that knows a roster whose ledger no survivor holds can't adopt, and has to be readmitted. A survivor that never learned of the
later rosters has nothing to hold a forgery against, and nor have the stewards, who are now shown the draft's epoch.

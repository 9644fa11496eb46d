# audit-5: one token took all of a node's room for keys by `remove`

**How it showed.** A tester who audited the promises had a token remove from sets that did not exist. Each removal makes an empty set, and it got 199,999 keys. Another token then got 409 `full` for its second key (S2).

**Cause.** A token's share was not checked for a batch of removals and deletions, even if that made keys. The check of the node's whole room knew better.

**Fix.** Both checks go by the same `only_frees`.

**Test.** `removals_from_sets_that_do_not_exist_take_no_more_than_a_clients_share`.

**Cost.** A token that has used its share is refused a batch that removes from a set which does not exist, as every token is on a full node.

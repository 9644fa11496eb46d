# K26: a member that was removed while dark never learnt why it was alone

**Found** while [a running member's like fault](../a-removed-member-missed-its-removal.md) was mended.

**Cause.** Every member ended its calls at the handshake.

**Fix.** It is given the successions up to its removal, and none later. See [the design](../../design/keys-and-dials-on-any-graph.md).

**Test.** `a_member_that_was_removed_while_dark_learns_that_and_nothing_later`.

**Cost.** Each of its dials holds one of a node's eight places for visitors for a second or two.

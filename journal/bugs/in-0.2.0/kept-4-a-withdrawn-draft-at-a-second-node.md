# kept-4: a withdrawn draft at a second node

**Found by** an independent tester of the commands and observed state.

**How it showed.** Cat signed one override at two nodes, and withdrew the second draft, with exit 0. Cy then signed the first, and Bo's lock came off. `docs/locks.md` says that a withdrawal voids the signer's other tries.

**Cause.** A draft's withdrawal ends only that token's drafts at that node. Nothing is ordered, and the command does not say that other tries stand.

**Fix.** The node wraps the half-signed draft in a proposal that it never sends, and the command has its signer withdraw that in the order. The receipt voids their tries everywhere. With no key it says that those stand. It costs two entries, and in a cut the command ends as pending. The console still ends only that node's drafts, and says so.

**Test.** `commands_and_drafts.withdrawn_draft_has_another_try_at_a_second_node`.

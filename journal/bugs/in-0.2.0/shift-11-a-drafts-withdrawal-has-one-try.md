# shift-11: a draft's withdrawal can't be tried again

**Found by** an independent tester of what people and operators use.

**Promise.** `docs/locks.md`: a withdrawal also voids its signer's other tries.

**How it showed.** Cat had signed an override at two nodes. Her `withdraw DRAFT --key` named a wrong file, and said that other tries still stand. With the right file it then gave `not_found`. Cy signed the other try, which took Bo's lock off.

**Cause**, from reading the code. `Terms::withdraw` ends the draft before it opens the key, and only that one answer has `to_withdraw`.

**Fix.** The node keeps its answer beside the proposal that is to be withdrawn, and gives it again. So the command can be repeated after any failure. To open the key first would have mended only this one, and left the draft open meanwhile.

**Test.** `settings_and_keys.withdrawal_of_a_draft_is_tried_again`.

# shift-10: *End this draft* says "Final" when it came too late

**Found by** an independent tester of what people and operators use.

**Promise.** `docs/locks.md`: a withdrawal is `too_late` if another try came first.

**How it showed.** Cat had signed one override twice, and Cy signed the second. *End this draft* on the first then showed "Final. Agreed by the fleet", the very words of a withdrawal that holds, beside "Last known: lock on". Bo's lock was off, and T1 was released.

**Cause**, from reading the code. `endDraft` in `propose.js` follows the twin's decision, and does not say that the ending has failed.

**Fix.** Once its person has tried to end a draft, the dialog tells each outcome as that of the ending: *NOT ended*, and whether the request was granted. That holds too if the last signature comes while the ending is on its way. After an ending that held, the console offers to withdraw the signer's tries at other nodes, as the command does.

**Test.** `settings_and_keys.draft_is_ended_after_its_twin_was_granted`. Also `settings_and_keys.console_withdraws_the_other_tries_of_a_draft`.

# streams-6: run again with its key, and "nothing was proposed"

**How it showed.** A release was saved. Run again with `--idempotency-key`, the command said that nothing was proposed, and the turbine was freed.
The review of d77cf73 found it.

**Cause.** It looked the turbine up before it sent the key, and that fails once the first run has ended the grant, or while the node is not current.

**Fix.** Given a key, it first asks what the node made under it. If the name has no live grant and that decision was about the same name, and
for a lock by the same person, it cites the same id, and the node then checks that the request is the same. A live grant always comes first, so an old
key can't pass for a lock on a new lockout. A failure speaks only for this run, and names the earlier decision or says that there may be one.

**Tests.** The cases `release_run_again_with_its_key` and `pending_release_run_again_with_its_key`, and
`a_signed_command_that_is_run_again_with_its_key_gives_its_own_decision_and_no_other`.

A relative was left at first. After the node had lost its disk, the repeat of a final lockout said only REFUSED. A refusal under a given key now adds that
an earlier run may have proposed it (`a_repeat_on_a_new_disk_is_final_and_a_refusal_says_that_an_earlier_run_may_have_done_it`). It still exits 3, since a first run looks the same.

**Cost.** One more read for a command that is given a key.

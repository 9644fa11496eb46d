# edges-12: a saved lock-off was "no such draft"

**How it showed.** The last signature was saved, its answer was lost, and the node restarted. The command said to make another draft, and the lock came off.
The review of d77cf73 found it.

**Cause.** Drafts live in memory, and the command took the refusal of a repeat for the outcome of the first try.

**Fix.** Once any try has gone unanswered, no refusal settles anything (`send` in `cli/decide.rs`). A command that loses its draft asks what the
node made under its key, by the new `GET /v1/decisions?key=`, and follows that. Failing that, it says that the draft may or may not have been proposed,
and where to look. The same now holds while it waits for another signer, when it can't read a decision that it knows was made, when its node stops
answering for a pending one, and for a write of observed state. Only `not_current`, `overloaded` and `tokens_unreadable`, and a 4xx with no
unanswered try before it, let it say that nothing was proposed.

**Tests.** The case `signed_and_then_restarted`, and `a_command_whose_draft_is_lost_says_that_the_outcome_is_unknown`.

**Cost.** A repeat that is refused after an unanswered try exits 1, where it exited 3. A second signer does not know the key of a draft that had one, so is told "unknown".

# saved-1: a `person` token could end a controller's draft

**Found by** an independent tester of the commands, as a lead.

**How it showed.** Any token that carries signatures could withdraw any draft at its node, and its author's like drafts with it. A technician could so hold up an override.

**Cause.** The withdrawal asked only for the role.

**What failed.** We let such a token end only the drafts that it had begun, and undid that. A signer could then not end a draft that another token had begun, and it was granted (mooring-7).

**Fix.** A draft notes each token that brings it a signature which counts. A `person` token ends only a draft that it began or is so noted on.

**Tests.** `commands_and_drafts.persons_token_ends_a_controllers_draft`, and `old_disks.signer_withdraws_a_draft_that_another_began` for the other side.

**Cost.** A signer who has changed tokens since needs an operator's. People who share a token can end each other's drafts.

# saved-1: a `person` token could end a controller's draft

**Found by** an independent tester of the commands, as a lead.

**How it showed.** Any token that carries signatures could withdraw any draft at its node, and its author's like drafts with it. A technician could so hold up an override.

**Cause.** The withdrawal asked only for the role.

**Open.** We let such a token end only its own drafts, and undid that. A signer could then not end a draft that another token had begun, and it was granted (mooring-7). A token does not say whose it is, so the cure is a signed withdrawal.

**Test.** `kept_cases.persons_token_ends_a_controllers_draft`.

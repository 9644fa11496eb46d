# saved-1: a `person` token could end a controller's draft

**Found by** an independent tester of the commands, as a lead.

**How it showed.** Any token that carries signatures could withdraw any draft at its node, and its author's like drafts with it. A technician could so hold up an override.

**Cause.** The withdrawal asked only for the role.

**Fix.** Only an operator's token ends another's draft. People who share a token still share its drafts.

**Test.** `kept_cases.persons_token_ends_a_controllers_draft`.

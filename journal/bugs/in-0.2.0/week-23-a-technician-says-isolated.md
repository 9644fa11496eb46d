# week-23: a technician says isolated

**Found by** an independent tester of a first week's use.

**How it showed.** A technician who left out `--no-longer` made the turbine safe.

**Cause.** She needed an `operator` token to hang a lock. That gives the platform's word, and her key went unused.

**Fix.** The role `person` carries only what is signed, and NOT isolated. A key that is given signs the word, and must be a supervisor's. Rules 6 refuse that signature, so until rules 7 the node checks the role itself and sends the word unsigned, for an `operator` token only.

**Test.** `first_week.a_technician_leaves_out_no_longer`, `a_technicians_key_and_a_persons_token_do_not_give_the_platforms_word`.

**Cost.** People's tokens must be issued again.

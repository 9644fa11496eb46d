# locks-17: a lockout from before the register

**How it showed.** A trial fleet was given a register. A lockout from before it became safe to board with no word, though the
register asked for one. The review of d77cf73 found it.

**Cause.** A lockout takes `needs_isolation` when it is granted, and an amendment could list its turbine later.

**Fix.** An amendment that would list such a turbine while it has a live lockout is refused. Whoever gave a word before the
register can still take it back.

**Tests.** `a_lockout_from_before_the_register_needs_the_word_that_the_register_asks_for`, and
`a_word_from_before_the_register_can_still_be_taken_back`.

**Cost.** The rules change. The lockout must be released before its turbine is listed.

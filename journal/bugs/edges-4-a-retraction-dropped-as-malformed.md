# edges-4: a retraction dropped as malformed

**How it showed.** In a cut the state topic has no lockout, so a plant sent `false` with a null id. The bridge dropped it. The review of d77cf73 found it.

**Cause.** Even `false` had to have a well-formed id.

**Fix.** By [the design](locks-1-a-retraction-lost-to-a-clock.md), `false` needs nothing. Whatever can't be read on a turbine's
topic, or in a body sent to its `isolation` endpoint, counts as `false`.

**Tests.** The case `retraction_in_a_cut`, and `whatever_is_not_a_sound_word_of_isolation_takes_it_back`.

**Cost.** A garbled `true` is answered 202 as a retraction, not 400, and must then be named.

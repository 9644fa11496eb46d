# outside-15: too late for what was never ordered

**How it showed.** One person signed at two nodes in one millisecond. A withdrawal of the one was `too_late`, though only the other had been ordered.
The review of d77cf73 found it.

**Cause.** A signature was known by its person and its time alone.

**Fix.** It is known by its key, its node and its challenge. See [locks-8](locks-8-signatures-overtaken-in-a-cut.md).

**Tests.** `another_signature_of_the_same_millisecond_does_not_make_it_too_late`.

**Cost.** As locks-8.

# observed-22: a liar reordered its streams, and a removal named the wrong write

**How it showed.** `remove` was saved, and the liar's alarm stayed, however often it was repeated. Who found it was not recorded.

**Cause.** A cell names streams by their positions in the version vector. The writer's index kept a cell as it had read it for as long as its bytes were
the same, though the vector had changed.

**Fix.** It is read again unless the streams are the same too.

**Tests.** `a_liar_that_reorders_its_streams_does_not_make_its_alarm_impossible_to_clear`.

**Cost.** A write to a shared key compares the vector of each snapshot that has changed since the last.

# observed-2: reading a liar's key stopped every write

**How it showed.** One read took 25 s, on the thread that saves writes. The review of d77cf73 found it.

**Cause.** A join scanned a version vector of up to 32,768 streams for each of a million insertions.

**Fix.** A long vector has an index. A cell's insertions end where they are out of order or past a limit of `state/limits.rs`, such as 32 of one element.
Views are read on threads of their own, two at a time and at a low priority.

**Tests.** `a_liars_key_is_read_within_seconds`, `a_node_saves_writes_and_gives_its_status_while_a_client_lists_a_liars_key`.

**Cost.** A thread is started for each read. A liar's 8 MB under one key still slow reads of that key, and the first write to it.

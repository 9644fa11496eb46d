# feeds-2: a mark on an old disk undid a deletion, or buried a later value

**How it showed.** A node's `data/` was put back, and a client marked a key before it had caught up. A key that had been deleted came back, as in [edges-29](edges-29-a-mark-brought-back-a-deleted-key.md), and also across new signing keys.
After two of those, a later value of a shared key was lost. A tester of observed state found it, on real processes.

**Cause.** Branches under different keys are never joined, and the mark buried what it copied, and then whatever else it met under a former key.

**Fix.** A mark buries nothing that is under another key, its author's former ones included. Readers then move it, or find that its value has gone.

**Test.** `nor_does_one_on_a_disk_from_before_new_keys`.

**Cost.** A private key's mark that readers take for deleted keeps its room, and its type, until the key is written or deleted again.

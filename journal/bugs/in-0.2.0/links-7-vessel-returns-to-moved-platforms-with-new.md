# links-7

Found by an independent tester of paths.

**How it showed.** A vessel that comes back to platforms which have moved and have new keys forgets their addresses as it learns of the keys, and never links.

**Cause**, from reading the code of 0.2.0. the roster that it fetches from one of those very addresses makes `follow_roster` drop each list that an old key signed (`mesh/src/paths/book.rs:162`). The bootstrap link brings no lists. Only the roster's dead addresses are left, and nobody can call a vessel.
By reading, a restart does not help, since `remember` (`book.rs:137`) drops them too.

**Fix.** A retired key's list is kept and saved until the new key signs one. It is dialed after the roster's address, and never passed on. See [the design](../../design/keys-and-dials-on-any-graph.md).

**Tests.** `unused_paths.vessel_returns_to_moved_platforms_with_new_keys`, `a_vessel_finds_platforms_that_have_moved_and_have_new_keys_though_it_restarts`.

**Cost.** A thief's last list draws a guarded trickle of dials while its member is dark.

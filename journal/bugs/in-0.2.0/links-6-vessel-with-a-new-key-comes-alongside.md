# links-6

Found by an independent tester of paths.

**How it showed.** A dark platform is never carried by a vessel whose key is newer than the platform's roster.

**Cause**, from reading the code of 0.2.0. p001 drops the vessel's announcement, which its old roster can't verify (`tidewatch/src/transport/mdns.rs:124`), so it never dials. It ends the vessel's calls as "not a member" (`transport/mod.rs:362`).
Only its own dial, answered under another key, starts the fetch of successions (`node/src/sync/bootstrap.rs`). By reading, a vessel that was admitted meanwhile fares the same.

**Fix.** The platform takes the vessel's call as a visit, and asks it for successions. An announcement under a member's last two former keys is dialed too, for when both keys have changed. See [the design](../../design/keys-and-dials-on-any-graph.md).

**Tests.** `unused_paths.vessel_with_a_new_key_comes_alongside`, `unused_paths.both_have_new_keys_when_a_vessel_comes_alongside`.

**Cost.** Up to three signature checks for a false announcement.

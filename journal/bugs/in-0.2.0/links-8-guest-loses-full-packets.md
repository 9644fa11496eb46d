# links-8

Found by an independent tester of paths.

**How it showed.** On a path that loses large packets, lockouts do not go on: a guest is isolated at once, and a platform as soon as it falls behind.

**Cause**, from reading the code of 0.2.0. a host's rounds (`rounds/gossip/hosting/guests.rs:304`) and all that a node fetches to catch up go on ordered streams. QUIC fills those packets to 1,200 bytes, and one that is lost holds up its stream for as long as the hole lasts.

**Fix.** On such a path, large packets are cut into pieces beneath QUIC. One repeat of each unanswered dial is too, so a link can be made there. A whole probe every four seconds shows when the path is mended. See [the design](../../design/keys-and-dials-on-any-graph.md).

**Tests.** `unused_paths.guest_loses_full_packets`, `unused_paths.platform_loses_full_packets_and_fades`, `streams_go_on_over_a_path_that_loses_large_packets_from_before_or_after_the_handshake`.

**Cost.** By arithmetic, 8% more bytes and 300 a second on such a link, and 2.5 kB more for a vain dial. Both ends need wire 10.

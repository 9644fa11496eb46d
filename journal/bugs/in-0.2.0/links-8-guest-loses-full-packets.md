# links-8

Found by an independent tester of paths.

**How it showed.** On a path that loses large packets, lockouts do not go on: a guest is isolated at once, and a platform as soon as it falls behind.

**Cause**, from reading the code of 0.2.0. a host's rounds (`rounds/gossip/hosting/guests.rs:304`) and all that a node fetches to catch up go on ordered streams. QUIC fills those packets to 1,200 bytes, and one that is lost holds up its stream for as long as the hole lasts.

**Open.** `links_cases.guest_loses_full_packets`, `links_cases.platform_loses_full_packets_and_fades`.

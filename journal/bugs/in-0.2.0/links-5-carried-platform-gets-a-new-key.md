# links-5

Found by an independent tester of paths.

**How it showed.** A node takes up its new key only if a fresh socket can dial another platform by the sky, so a carried platform never returns, and a fleet with one public platform halts.

**Cause**, from reading the code of 0.2.0. only a successful `chain::fetch` leads to the switch (`tidewatch/src/run/rotation.rs:45`), even if the node's own chain names the key already.
That dials only `best_path`, which is never on a LAN (`rotation.rs:67`, `mesh/src/paths/calls.rs:111`), with LANs turned off and from another port (`chain.rs:40,48`), for which no NAT has a hole. It leaves out the `default-route` standby too (`chain.rs:54`). Calls that come in are answered with the old key.

**Fix.** The running node learns of its new key over its own links and dials, on every path, and switches with no further dial. See [the design](../../design/keys-and-dials-on-any-graph.md).

**Tests.** `unused_paths.carried_platform_gets_a_new_key`, `unused_paths.only_public_platform_gets_a_new_key`, `unused_paths.platform_on_its_default_route_gets_a_new_key`, `the_only_platform_that_is_up_gets_a_new_key`.

**Cost.** The second socket stays, as a fallback among nodes of 0.2.0.

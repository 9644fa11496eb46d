# verdict-2: a node with two addresses on an uplink answers from the wrong one

**Found by** an independent tester of the core.

**How it showed.** Four platforms named their `[[uplink]]`, which had a temporary IPv6 address (RFC 8981) beside the roster's. No link ever stood, and the fleet never decided.

**Cause.** With `[[uplink]]`, or a `peer` that means any address, the socket is a wildcard. `transport/socket.rs` neither reads the address that a packet came to
nor sets the source of the answer (`IPV6_PKTINFO`, `IP_PKTINFO`). The kernel picks its preferred address, and the caller's QUIC drops an answer from one that it did not dial.

**Fix.** A socket with several addresses answers from the one that was called, in either family. See [the design](../../design/keys-and-dials-on-any-graph.md).

**Tests.** `clocks_and_slow_links.uplinks_with_temporary_ipv6_addresses`, `a_socket_with_several_addresses_answers_from_the_one_that_was_called`.

**Cost.** None.

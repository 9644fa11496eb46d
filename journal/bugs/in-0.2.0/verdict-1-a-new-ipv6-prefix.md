# verdict-1: a platform does not follow a new IPv6 prefix

**Found by** an independent tester of the core.

**How it showed.** A platform's provider gave it a new prefix. The old address stayed on the machine, deprecated, as it does for two hours or more (RFC 4862),
and the kernel used the new one. Two minutes later the node was `isolated` with no link. networks.md says that a node follows a change of address with nothing to configure.

**Cause.** The socket stays bound to `peer` for as long as that address can be bound (`has_lost_address` in `transport/survey.rs`).
`other_way_out` offers the kernel's choice as a standby only if it is on another interface.

**Fix.** The kernel's choice of source is a standby also when it is under another IPv6 prefix than `peer`. See [the design](../../design/keys-and-dials-on-any-graph.md).

**Tests.** `clocks_and_slow_links.a_new_ipv6_prefix`.

**Cost.** A firewall that cuts a node by `peer` alone must cut its other prefixes too.

# K45: liars could aim the fleet's dials at a subnet

**Known** in 0.2.0, as an expected failure.

**Cause.** The guard kept an account for each host, and liars named many hosts.

**Fix.** A /24 or a /48 has an account too, unless a member is enrolled there or has answered there. See [the design](../../design/keys-and-dials-on-any-graph.md).

**Test.** `nor_at_its_subnet`.

**Cost.** A subnet that holds a member is still guarded only by host and by author.

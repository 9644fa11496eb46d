# K45: liars could aim the fleet's dials at a subnet

**Known** in 0.2.0, as an expected failure.

**Cause.** The guard kept an account for each host, and liars named many hosts.

**Fix.** A /24 or a /48 has an account too, unless a member is enrolled there or has answered there. See [the design](../../design/keys-and-dials-on-any-graph.md).

**Test.** `nor_at_its_subnet`.

**Cost.** A subnet that holds a member is still guarded only by host and by author: `nor_at_strangers_in_a_subnet_that_holds_a_member` is expected to fail.
Until it answers, a member's new address there is just like one that a liar made up. An account for that subnet would let liars spend it, and so keep the fleet from every member that moves within it.

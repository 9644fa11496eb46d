# core-8

Found by an independent tester of rounds and keys.

**How it showed.** When the relay of a fleet of two platforms dies, the other takes only 32 vessels, and the rest stay isolated.

**Cause**, from reading the code of 0.2.0. `mesh/src/mesh/places.rs:94,139`. Only partners are let in over the cap. With under four platforms the grid has one relay, and a dead relay is never replaced, so the vessels are no partners of p2. One may displace another once in 600 s. From 48 vessels up, 33 members would be no quorum.

**Fix.** A caller that was turned away or shed, and comes back with no other route, gets in over the cap, up to four times that. A metered node does not shed it again. See [the design](../../design/keys-and-dials-on-any-graph.md).

**Tests.** `stalled_fleets.many_vessels_when_one_of_two_platforms_dies`, `the_last_platform_takes_every_vessel_even_if_its_bytes_are_dear`.

**Cost.** Liars can take those places too. A link that is truly too thin still sheds them.

# core-8

Found by an independent tester of rounds and keys.

**How it showed.** When the relay of a fleet of two platforms dies, the other takes only 32 vessels, and the rest stay isolated.

**Cause**, from reading the code of 0.2.0. `mesh/src/mesh/places.rs:94,139`. Only partners are let in over the cap. With under four platforms the grid has one relay, and a dead relay is never replaced, so the vessels are no partners of p2. One may displace another once in 600 s. From 48 vessels up, 33 members would be no quorum.

**Open.** `core_cases.many_vessels_when_one_of_two_platforms_dies`.

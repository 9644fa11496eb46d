# reach-1: a platform's own neighbour never gets its signs

**Found by** an independent tester of the core, on real processes.

**The promises.** A turbine is safe again once its platform is heard, and a carried node does all its work. No turbine is safe, and no value good, a minute after its bridge falls silent.

**How it showed.** A vessel with a dead dish lay at the turbine's own platform. It was live, but called that platform silent and gave no permit. With no register it never heard the platform's claim, so it gave a permit 70 s after the bridge had died. When the platform's disk had failed, it alone still showed a dead bridge's value as good after 65 s.
In drawn networks, some leaves of a star never heard the hub. Nor did the fleet hear a platform whose only way out was a guest.

**Cause**, from reading the code. A host passes its guests only others' signs (`Output::Heard`), and `Gossip::flush` leaves guests out. A remote member pushes its own to a few sponsors only. To ask does not help, since a node answers `WantSigns` only with others' signs. And a reader that holds an old sign for a list never asks for a newer.

**Fix.** A host passes its guests its own signs too, and a node answers with its own. [Offers and following](../../design/signs-reach-every-node.md) serve every other neighbour, whatever its role. The cost is given there.

**Tests.** `message_reach.vessel_carried_by_the_turbines_own_platform`, `carried_vessel_never_hears_its_platforms_claim` and `carried_vessel_keeps_a_dead_bridges_value`.
Simulated: the four of guests in `sim/tests/stories/reach.rs`, and `nor_are_they_at_a_guest_that_hears_only_that_platform`.

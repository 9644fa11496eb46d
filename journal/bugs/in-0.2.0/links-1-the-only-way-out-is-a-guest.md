# links-1: a platform whose only way out was a guest was never heard

**Found by** an independent tester of networks and paths.

**How it showed.** Behind a metered vessel it was never live, and its NOT isolated was pending 150 s later.

**Cause.** Nothing is pushed or offered to a guest. The platform fetched rounds, so it saw no stall, and had a dead-end link by the sky, so it took no host.

**Fix.** Every holder hands an overdue retraction to every neighbour. And a node that gets rounds but no proof asks the guests among its neighbours, in turn, to host it. In one run on real processes the retraction was final in 10 s, and the node was live about a minute after the cut. See [the door](../../design/one-door-for-not-isolated.md).

**Tests.** The cases `not_isolated_behind_a_metered_vessel` and `only_neighbour_is_metered`, and the tests of `stranded.rs`.

**Cost.** Up to 8 kbit/s from a node while it holds an overdue retraction. A metered host pays for its guest's events. A stranded node tries to do without once an hour, and is then not live for under a minute.

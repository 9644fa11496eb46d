# A node that had once jumped to a checkpoint refused the next jump for 60 rounds

**Found by** an independent tester of stalls, who traced the seed `boarding 1400151543` (stalls-1, K41).

**How it showed.** A node whose only neighbour had missed some rounds stood still for 81 to 84 s on real processes, with every link up. Its turbines were `unknown` meanwhile.

**Cause.** After a jump, a node fetches rounds and takes no certificate within 60 rounds. That ended only when rounds stopped coming. But a neighbour that has jumped lacks what it jumped over, so rounds came and ordered nothing.

**Fix.** The tester's: a node that is level with its neighbours, and whose head has stood for 8 s or six round trips, takes any newer certificate.

**Test.** `a_node_that_has_jumped_jumps_again_if_its_neighbour_has_skipped_what_it_lacks`.

**Cost.** Such a node may fetch a ledger that it could have done without. If its neighbour has skipped whole rounds, it still waits 20 s first.

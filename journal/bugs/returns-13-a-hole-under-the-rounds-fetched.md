# returns-13: a node that lagged never fetched a hole under its last two rounds

**How it showed.** A node that got no datagrams stood at one round until it jumped to a checkpoint, in one of nine seeds of an existing story. There was no liar.

**Cause.** A latecomer's events hang on each other, and the fleet may cite one only some rounds after the first. Catching up on streams began two rounds under the frontier, and left anything
lower to repair, whose answers are datagrams.

**Fix.** It goes down for as long as a round has a cited event that lacks parents. No round is asked for more often than before.

**Tests.** `a_node_that_gets_no_datagrams_fetches_a_latecomers_events_from_rounds_that_it_has_passed`. It first showed in `a_node_that_gets_no_datagram_of_a_round_keeps_up_on_streams`.

**Cost.** None without a liar. With one, up to three short requests for each round down to the floor, while a node lags.

**It was still slow.** A fixer of observed state found that the test passed by luck: with the latecomer's silence moved by quarters of a second, a round took over its 5 s in 5 runs of 16, and up to 6.6 s. Each of the latecomer's
events was learnt of only from the one above, a round trip for each. Now the eight rounds under the lowest known one are asked for together, as far as they lack its author. In 32 such runs the longest round took 3.0 s (simulated).
`a_latecomers_events_are_fetched_as_quickly_whenever_it_falls_silent` plays fifteen. It costs up to eight short requests that may bring nothing.

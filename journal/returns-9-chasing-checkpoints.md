# returns-9: nodes behind deep queues chase checkpoints (open)

**How it showed.** Simulated: of eight nodes that returned on faded links with 3 s of queue, six or seven were not live in two minutes, and were 12 to 43 s behind.

**Cause.** A certificate and its entries take some 20 s there. By then every neighbour's certificate is over six rounds ahead again, so the node asks for no round, and jumps again.

**Fix.** None has been tried. After one jump a node should fetch rounds, for which its neighbours must keep them for longer.

**Test.** `nodes_that_return_on_faded_links_behind_deep_queues_are_live_within_two_minutes`, which is expected to fail.

# watches-2. A restart of a deaf bridge ends `bridge_silent`

**Found by** an independent tester of the watches and the bar.

**How it showed.** The operator gives the word while the broker is down. The bridge dies, the turbine turns `bridge_silent`, and a NOT isolated is
missed. Once the bridge is started it is safe, with no word. In this story 0.2.0 never says `unknown` at all.

**Cause.** `Link::Deaf` follows into any later connection, however long its bridge was dead.

**Open.** Shown by `watches_cases.restart_of_a_deaf_bridge_ends_bridge_silent`.

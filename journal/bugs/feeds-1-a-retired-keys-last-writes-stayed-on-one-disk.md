# feeds-1: a retired key's last writes did not spread while their node went on writing

**How it showed.** A node wrote four times a second, and got a new key. What it had saved under the old one and not yet pushed, such as all of a cut, stayed on its own disk until it paused.
Every node was live and caught up. A disk that was lost meanwhile took those writes for good. A tester of observed state found it.

**Cause.** The old key's branch was pushed once, before its vouch, and was shut out. No probe found it later: for an author that is being pushed, probes compared only which streams two nodes had.

**Fix.** A retired key's branch is compared exactly, and is never taken to be on its way (`replica/probe.rs`).

**Tests.** `a_retired_keys_last_updates_spread_while_its_successor_goes_on_writing`, and the case `a_retired_keys_last_writes_spread_while_its_node_goes_on_writing`.

**Cost.** Until the vouch, a neighbour may ask for that branch again at each probe.

**What is left.** For the seconds between the author's return and the vouch, history lists no gap for those writes, as for any that are on their way.

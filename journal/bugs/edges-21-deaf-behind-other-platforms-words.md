# edges-21: a bridge went deaf behind other platforms' words

**How it showed.** With sixty other platforms' `false` on its broker, a bridge took 27 s to hear its own plant's, and the turbine was safe to board meanwhile. A tester of the bridges' fixes found it, on real processes.

**Cause.** It waited half a second for the node's answer on each. Since [scada-6](scada-6-a-retraction-early-in-a-cut.md) a refusal takes longer than that.

**Fix.** It never waits for a stranger's answer, and asks for sixteen at a time, in turn. Its own turbines share one wait in each round.

**Tests.** The case `strangers_60`.

**Cost.** None.

# CI, side by side

**The problem.** CI took 35 to 42 minutes. Its phases ran in series, and its 612 cases mostly slept, 32 at a time.

**The floor.** A whole run uses some 295 minutes of processor, so 32 cores need 9.2 minutes.

**The design.** After one build, everything runs at once. What waits on real clocks runs at the usual priority: the cases, 96 at a time and the longest first, and the
programs' tests under `cargo-nextest`. What keeps its own time runs under `SCHED_IDLE`: the simulated tests and the lint. No limit, seed or case changed for this.

One run from a fresh clone, on 32 cores, with a small build and a few cases beside its last minutes:

| | Seconds |
|---|---|
| The build | 148 |
| Then the programs' tests | 269 |
| the cases | 430 |
| the simulated tests | 558 |
| **In all** | **708** |

A second run took 663 s. Each of the two had one failed case of 700: [a real fault](../bugs/an-open-log-filled-a-small-disk.md), and [one that is unexplained](../bugs/a-restored-node-that-was-not-live.md).
The changes were not timed one by one.

**What failed.**

- With the simulated tests at `nice 19` and other builds running, six cases of 612 failed. Three read history, which a node does at `nice 10` itself. So the simulated tests
  went to `SCHED_IDLE`, and those six are played after the rest (`delicate.txt`). The cause of one, `a_retraction_by_id_stands_though_a_word_was_once_withdrawn`, was not traced.
- Beside several other builds and test runs, a run was useless: the simulated tests got no processor at all, and 15 cases failed, many of them by time. CI needs its machine to itself.

**Not tried.** Building the workspace at `opt-level` 2 for the simulated tests, which are the longest phase.

## The cases now wait for the programs' tests

By 0.4.0 there were 1,683 cases. In one run, on a machine whose host took up to 35% of the processor's time, the load passed 600 while the cases and the programs' tests ran together.
A test that makes 300 proposals in turn then outlasted its client's 120 s. The same 300 proposals took 5.4 and 5.5 s at a load of about 120, and 5.5 and 6.1 s with release 0.3.0, so the programs had not become slower.
We suspect that the kernel's automatic groups made it worse, since many cases start each node in a session of its own. We did not test that.

So the cases now start when the programs' tests have ended, and the simulated tests fill the idle time of both. No test's limit, timing or workload has changed.

## Simulated fleets in an optimised build

The simulator's tests had grown to 1,514 s of a run of 1,781 s. Their profile is flat, with a tenth in the allocator. Two stories took 25.5 and 14.2 s of processor in the `dev` profile, and 18.5 and 9.5 s in `swarm`, which keeps the assertions and the checks of overflow.
So `tidewatch-sim`'s tests now run in `swarm`, and its two largest test programs use mimalloc, which was not timed by itself.

With everything built, the phase then took 1,223 s where it had taken 1,499, though it had gained stories. That misses the goal of 15 minutes for all of CI. The phase gets only what the cases leave of the processor for the first 17 minutes, so the next gain must come from shorter stories or cheaper cases.

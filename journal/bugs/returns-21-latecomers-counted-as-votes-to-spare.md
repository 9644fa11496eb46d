# returns-21: returns missed their two minutes in the worst weather

**How it showed.** The lab found it, in `overlapping` with seed 21621742 on 480 real processes that filled one machine. It was played twice: 39 and 40 nodes missed their two minutes, and the slowest took 147 and 154 s.
Almost no node was live for over two minutes. The order twice stood still for 40 s and more, while rounds went on.

**Causes.** First the weather. For 40 s a quarter of the fleet shares faded links with four TCP flows behind 3 s of buffer, and falls out of the rounds. Up to 190 more fade and 42 are killed,
so a quorum needs nearly everyone who is left, and each round goes at the pace of the slowest. Three more were ours.

- **Slow rounds took more of the processor.** Once a round takes over 5 s, winners miss their proposals' deadlines, and a second count takes a round longer. Each node began that count afresh at every
  tick, with a median of 480 clocks for each of 480 events. In a profile of the second run, taken while no node was live, that was roughly a sixth of the whole machine. The simulator, where computing is free, could not show it.
- **No node was live at that pace**, though it held the whole order. That is [returns-12](returns-12-slow-rounds-were-called-isolation.md).
- **Members rested while every round waited for them.** One that rests signs once a round is overdue. Those late signatures counted as votes to spare, so up to 40 members kept each other resting.

**Fix.** A winner's counts are kept while they are open, and each body's median is worked out once. While rounds take over 3.5 s, nobody rests if the middle member of the last whole round cited hardly more than a quorum.

We had first counted as spare only what that member cited. At 480 simulated nodes the slowest return fell from 111 to 69 s, but too few then rested under a plain fade, where a bare quorum is cited as a matter of course. It was the same when the citations only ended a rest, until that was kept to slow rounds. The rule that was kept has not been simulated at that size.

**Tests.** `a_winners_deadlines_are_counted_once_however_long_they_stay_open`, `a_rest_ends_though_all_sign_if_only_a_bare_quorum_is_in_time`, and those of returns-12.

**Cost.** When votes are short, more of the faded sign, so rounds have more bodies.

**What is left (open).** On real processes at da85c0f0 that seed held, with a slowest return of 111 s. Seed 542391724 missed by up to four minutes, on a machine that had lost 9 of its 32 cores: [the runs](../design/what-the-fixes-of-0.1.0-cost.md).
No node was live for over two minutes, and the order moved in steps. That fits the limit of returns-12, but the record has no rounds to prove it. Evidence must lapse in 25 s, for a cut to be admitted in 30, and takes two rounds to prove.
So no node can be live while a round takes over about 12 s, and nothing was tried. `a_node_that_returns_while_rounds_take_a_quarter_of_a_minute_is_live_within_two` shows that in small, and is expected to fail. Its node has the whole order, and can't know it.

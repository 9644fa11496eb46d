# K44, K54 and K57: liars that slow a node or the fleet (open)

**Known** in 0.2.0. None gives a wrong answer. Figures are simulated, from one seed.

## K44: all of a node's partners pass everything on late

It had no test. Among 60, with all 15 of its neighbours 3 s late, a node stayed live and three to five rounds behind. No honest link came for 150 s.

**Tried.** The cure in mind was to draw new links now and then. To see what that could give, the node was left two honest links from the start. It was still one to three rounds behind four minutes later.
So it would also have to leave feeds that are late and complete, which is how a faded link's look. Neither was built. A node that is slowed by over 25 s stops being live, and then dials anyone.

That ranks are known far ahead takes a secret coin to cure, which is another voting rule.

**Test.** `a_node_whose_every_partner_delays_keeps_up` is expected to fail.

## K54: liars fill the order faster than a thin link can fetch it

Nothing new was tried. [The argument](../a23-liars-outrun-a-follower.md) stands: their ids alone are 49 kbit/s, and a liar's proposals are just like an honest backlog's.
A follower must fetch all that is granted, so any limit that saves it breaks the two minutes of those who return with a backlog.

**Test.** `a_follower_keeps_its_minute_though_five_of_sixteen_fill_their_events` is expected to fail.

## K57: a third that mingle

[Six cures have failed](../../design/a-third-that-fork.md#minglers), and no other was tried. It now has a story that CI can afford, of 13 liars among 40.

| Worst wait, s | On 0.012 of a core | On 0.008 |
|---|---|---|
| They are silent | 13.7 | 20.7 |
| They mingle | 29.8 | 53.5 |

**Test.** `so_do_a_third_that_mingle` is expected to fail.

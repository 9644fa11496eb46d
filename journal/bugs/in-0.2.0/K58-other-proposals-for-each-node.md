# K58: one liar that gave each node other proposals slowed the order

**Known** in 0.2.0, with no test. See [the first account](../../design/a-third-that-fork.md). The liar need not fork.

**Cause.** A candidate took whatever it had been pushed to have spread, and only mentioned it. Every reader had to fetch, and the candidacy lost.

**Fix.** `pool/patchy.rs`. A node counts an author's proposals that others' events needed before they were here. At eight, and over one in five, it carries that author's whole for a minute, as it does backlog.

| Simulated, 25 members, 45 s, one seed. Median / worst, s | Before | After |
|---|---|---|
| No liar | 1.7 / 2.3 | 1.7 / 2.3 |
| One a second to each node | 3.5 / 6.3 | 2.0 / 2.9 |
| Five a second, in two kinds of message | 4.5 / 16.4 and 5.1 / 17.9 | 2.6 / 3.9 and 2.7 / 6.8 |

**Test.** `a_liar_that_gives_each_node_five_other_proposals_a_second_costs_only_seconds`.

**Cost.** A node that has missed much of an honest burst carries at most 7 kB of it in each candidacy, for a minute. Its author and the other candidates are not affected.

**Not chosen.** To mention a proposal only once a second neighbour has sent it. Among 25 or fewer each comes once, from its author, so nothing would be mentioned.

**What is left.** The liar wins a few heads in each minute, before it is marked again. One that spreads four proposals truly for each that it does not is never marked. That was not played.

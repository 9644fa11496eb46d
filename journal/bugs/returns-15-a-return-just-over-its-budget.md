# returns-15: a return after 72 hours went just over its budget of traffic

**How it showed.** In `three-days-dark` on 200 real processes, the busiest node took in 1,701 kbit/s for half a minute, against 1,700. The review of d77cf73 found it.

**Cause.** Fetching observed state may take half of the downlink, and history three eighths of what is spare, beside all that is pushed. So a node that has half a minute of each to fetch took all that the link would give: 1,866 kbit/s, simulated.
That the real run was the same has not been shown.

**Fix.** While a link of 1 Mbit/s or more is over two thirds full, history takes an eighth of its usual share. The same story now takes about 1,620 kbit/s.

**Test.** `a_node_with_much_of_everything_to_fetch_stays_within_its_budget_of_traffic`.

**Cost.** Old entries of the order come later, even those that a client waits for, while the link is that full.

**Since.** [A run at 48](../design/what-the-fixes-of-0.1.0-cost.md#three-days-dark-at-48), under the load of 480, went over the budget again, by up to 14%. That was not traced, and no test shows it.

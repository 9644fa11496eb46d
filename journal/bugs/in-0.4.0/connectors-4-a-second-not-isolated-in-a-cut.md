# connectors-4: a NOT isolated at a cut-off node did not page if an earlier one was acknowledged

**Who found it.** An independent tester of the connectors.

**How it showed.** The vessel was the only node that knew of the report, and its webhook got nothing.

**Cause.** A pending report did not change the alarm's mark, and marks were compared only while the node was live.

**Fix.** Each pending report is part of the alarm in every state of the node. A bridge's repeats count as one.

**Tests.** `second_not_isolated_at_a_cut_off_node_pages_though_the_first_is_acknowledged`.

**Cost.** A report that was acknowledged in a cut pages again once it is ordered.

# guards-5: many stops of a large group held up a NOT isolated for 20 s

**Who found it.** An independent tester of limits and large inputs.

**How it showed.** With 1,500 crews out and about 130 stops, a report took 20 s to be final, and nodes stopped being live.

**Cause.** Each second, the thread that votes listed the people and vessels of each stop afresh, and copied every stop for each.

**Fix.** A look lists the people of each area once, and the stops of that area share the list. The annunciator compares one digest for each alarm. The lists are copied off the thread that votes.

**Tests.** `two_hundred_stops_of_a_large_group_cost_a_node_little_more_than_one_stop`.

**Cost.** None. Stops of many different large groups still cost one pass each.

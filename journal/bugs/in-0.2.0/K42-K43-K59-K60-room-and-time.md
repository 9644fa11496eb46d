# K42, K43, K59 and K60: room and time that run out

They were found by reviews, the lab and the simulator. None is mended. Each but K59 has a test that is expected to fail. These are arguments, and no cure was built.

**K42: a liar takes about ten times an author's room.** `a_liar_takes_no_more_than_twice_an_authors_room`. Its eight full branches are the bytes that an honest member's eight lost disks would sign.
Each one fewer that is kept makes [K8](K8-more-lost-disks-than-branches.md) lose saved writes sooner. Even one each is 2.5 GiB for 159 liars. A cure would keep states on disk, and not in memory.

**K43: a node that has removed 20,480 of liars' elements from a set can remove no more of theirs.** `a_liars_alarm_can_be_removed_at_a_node_that_has_removed_20_000_of_them`. It must remember which it has removed, for as long as their writers keep them.
To evict tombstones would undo saved removals, and to take a writer's whole part would lose a dark member's other alarms. A refusal loses nothing. Each node has its own room: `it_can_be_removed_at_any_other_node`.

**K59: starved nodes take over two minutes to agree.** `replicas_that_stay_starved_agree_within_two_minutes` gives each a fifth of a second in every ten. Each message then waits that long at each hop. It passes, so it does not show the bug.

**K60: a returning node lacks a flooder's keys.** `a_returning_node_has_all_of_a_flooders_keys_within_two_minutes`. One full author is 16 MB, and half of 2 Mbit/s carries 15 in two minutes.
The seed that first showed it had brought only 3 MB, and is still not traced. We had guessed that one slow neighbour kept the whole assembly. `a_slow_neighbour_does_not_keep_a_returning_node_from_a_flooders_long_pages` plays that, and holds with no change.

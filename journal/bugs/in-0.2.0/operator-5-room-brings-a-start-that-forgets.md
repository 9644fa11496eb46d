# operator-5: freeing a full disk lost a NOT isolated

**Found by** an independent tester of the operator's tools. It is [boarding-8](boarding-8-a-restart-forgets-what-is-owed.md). The case is `a_retraction_on_a_full_disk_outlasts_the_start_that_room_brings`.

**What was left.** That case failed once more, in a whole run of the tests. The retraction was kept, but its platform was live and voting again while another node still said safe, on a sign from before the short cut. A retraction was handed to every neighbour only 8 s after it had entered the pool, and a start began those 8 s afresh, as did each hop.

**Fix.** One that comes as backlog, or is said at a node that is not live, is handed on at once. The first 2 kB go together, and a new link does not wait for the next look. Serving new links alone was tried first, and left the second hop too slow. The test is `a_retraction_is_everywhere_by_the_time_that_its_restarted_platform_is_live`.

# operator-5: freeing a full disk lost a NOT isolated

**Found by** an independent tester of the operator's tools. It is [boarding-8](boarding-8-a-restart-forgets-what-is-owed.md). The case is `a_retraction_on_a_full_disk_outlasts_the_start_that_room_brings`.

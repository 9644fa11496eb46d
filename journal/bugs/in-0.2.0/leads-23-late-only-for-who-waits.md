# leads-23: late only for who waits

An independent tester of the leads found [week-7](week-7-late-only-for-who-waits.md) again. Its test is `suspected_losses.release_granted_after_a_stall_is_not_called_late`.

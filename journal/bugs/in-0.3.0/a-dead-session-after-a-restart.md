# A dead bridge's values were good again after their node's restart

**Seen** in the simulator, at seed 2005 of `no_value_is_good_on_silence_under_drawn_faults`, once its fleets had a register and so drew other stories.
A node was down for 107 s. Some seconds after its start, a reader took a session for good whose source had been silent all that time.

A sign gives the date of its author's list of sessions, and a reader believes no older list. Reading the code showed two ways past that after a start:

1. **A sign from before the node has read its own list** gave no date and did not call the list outdated, so a reader believed whichever list it held.
   A platform signs that early if a lockout rests on it. Now a sign with no date stands by no list.
2. **A new list has a head start of ten seconds**, in which signs still give the former date. That fits within the minute only if the session has just ended.
   Now the head start holds only while every session of the former list has gone on within the last 23 s.

The second way was the first guess. The seed's timing points to the first, since its node had not yet read its list at the look that failed. That is not proved:
other changes had altered the seed's story before it could be played again. The tests are `a_sign_that_gives_no_date_stands_by_no_list` and
`a_new_list_has_no_head_start_over_a_session_that_ended_in_a_restart_or_a_pause`.

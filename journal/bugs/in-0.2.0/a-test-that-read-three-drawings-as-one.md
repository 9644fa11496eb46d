# A test that read three drawings of the console as one

**Found by** the whole CI, once, at a load of over 300.

**How it showed.** In `two_control_rooms_see_the_truth_through_a_cut_and_a_heal` the page said that three members were out of reach, and two reads later its chart had none dark. By the time of the report it had both again.

**Cause, by reading.** Alarms and chart are drawn in one pass from one list, so they never disagree. A page that goes five seconds without an answer rightly shows one other alarm, and every member as unknown. That fits all three reads. It was not repeated.

**Fix.** The test reads alarms and chart from one drawing, the first that has the alarm, and asserts the same of them.

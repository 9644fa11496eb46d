# console-control-3: a filter that could not be seen hid the missing

**How it showed.** Everyone at a chosen place was signed for elsewhere. The tile went, its filter stayed, and the list said "Nobody matches". An independent tester of the console found it.

**Cause.** Only the tile showed the filter.

**Fix.** A filter ends with its tile or with a search, and a button names it and clears it. Ticks that are out of sight are listed, and a new roll call clears them.

**Test.** `no_filter_that_is_out_of_sight_hides_people_in_a_roll_call`.

**Cost.** None.

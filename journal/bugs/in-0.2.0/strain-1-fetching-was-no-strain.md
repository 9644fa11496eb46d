# A thin link that fetched in place of pushes never stepped down

**Found** by `stepping_down.a_thin_link_steps_down_through_a_restart_and_up_again`, in the first full run after [K1](K1-a-thin-link-stands-still.md)'s long patches.
For 150 s the vessel did not step down, and at the end its link was full and it was fetching all six authors.

**Cause**, by that status and by reading. Only pushes that were taken counted as strain. A fetch that overtakes the pushes makes them useless, so the author stays quiet and is fetched again.
Long patches overtake more often than pages did.

**Fix.** On a link under 1 Mbit/s, answers count too, if their author has moved on here in the last 30 s. So the first copy after a return does not.

**Test.** That case, unchanged. It had held before, so it is a weak guard.

**Cost.** Such a node steps down, and marks its values `delayed`, in more cases.

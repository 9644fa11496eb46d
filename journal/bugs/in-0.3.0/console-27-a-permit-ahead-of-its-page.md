# console-27: a permit that nobody had seen was said to have changed

**How it showed.** A permit that was opened just after a lock-on said "has changed since this permit was given. Do NOT board", and appeared some seconds later.

**Cause.** The node's permit was newer than the page's view. When the view caught up, the page took that for a later change.

**Fix.** The page shows a permit only once its view has reached the permit's position and agrees with it. Until then it says that it is waiting. Only a permit that was on the screen is said to have changed.

**Test.** `a_permit_that_is_ahead_of_the_page_waits_and_is_not_called_changed`, in Chromium.

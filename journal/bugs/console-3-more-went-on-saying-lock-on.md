# console-3: *More* went on saying "Lock on"

**How it showed.** Left open, the sheet said "Lock on" after an override and a release, and "no lock on" when its node was dead. The review of d77cf73 found it.

**Cause.** It was read once, outside the lease that the rest of the page has.

**Fix.** It is read every second and drawn with the page, its buttons too. Its answer has the same five-second lease. An old one is marked "Last known", and an ended
lockout is called so. The list that controllers see before an override turns old in the same way.

**Tests.** The cases `more_says_lock_on` and `more_says_no_lock`.

**Cost.** One more read a second while it is open.

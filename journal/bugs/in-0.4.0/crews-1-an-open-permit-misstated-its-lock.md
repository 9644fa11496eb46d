# crews-1, crews-2: an open permit said that a lock was off while it was on, and on after it had come off

**Who found it.** An independent tester of the console on a crew's phone.

**How it showed.** After a NOT isolated or a stop, the sheet said "This request has hung no lock" over a lock that the request had hung. After a lock-off it said that the lock "stays on". Either text stayed for good.

**Cause.** The page posted the signed lock again at each refresh, and printed the answer to that repeat. After a 409 it never asked again.

**Fix.** The signature is sent once. At each drawing, the sheet works out from the page's view why there is no permit and whether the lock is on. It asks for a permit whenever the view has nothing against one.

**Tests.** `open_permit_tells_the_truth_of_its_lock_through_a_not_isolated_a_stop_and_a_lock_off`.

**Cost.** The sheet lags the node by the view's refresh, about a second.

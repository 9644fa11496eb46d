# returns-20: answers to probes filled a thin uplink

**How it showed.** Once 50 members needed seventeen keepers, `a_thin_uplink_sends_each_keeper_its_copy_about_once` went over its limit of traffic. It had been changed to 47 members, which a review of changed tests found.

**Cause.** Each copy went once. But 32 nodes whose only neighbour was on 64 kbit/s each probed it more than once a second, and with their packets its answers took over three quarters of what it sent.
That hid a second fault. A keeper was excused for its author's slow link only while nothing was on its way to it. With more room something always was, so sound keepers were dropped and others drawn: four copies cost eight.

**Fix.** A node none of whose neighbours has a relay's uplink asks each at most every 3 s, except in the half minute after its start. A keeper is excused for as long as it takes within 10 s all that a full link sends it.

**Test.** That one, at 50 members again and with its old limit, which is of sixteen copies. It fails without either part. Simulated, seventeen copies now take 1.23 times their size.

**Cost.** Such a node may learn up to 3 s later of what its pushes missed.

# returns-15: a return after 72 hours went just over its budget of traffic (open)

**How it showed.** In `three-days-dark` on 200 real processes, the busiest node took in 1,701 kbit/s for half a minute, against 1,700. The review of d77cf73 found it.

**Cause.** It has not been shown.

**Fix.** None has been tried.

**Test.** None that CI can bear shows it. Simulated, five in sixteen came back to a fleet with 1,500 updates a second. The busiest half minute, either way, was 1,626 kbit/s among 16 that had ordered 18,000 entries, and 1,350 among 32 with 10,000.
Both are within the budget, and each took minutes on a busy machine.

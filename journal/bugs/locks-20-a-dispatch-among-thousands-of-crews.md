# locks-20: a dispatch among thousands of crews

**How it showed.** In a trial fleet, a dispatch took milliseconds to judge among thousands of crews with long names. The stall that this could cause was never shown.
The review of d77cf73 found it.

**Cause.** Two canonical names were worked out for every live crew.

**Fix.** Crews are indexed by name.

**Tests.** `it_takes_no_longer_to_send_a_crew_among_thousands_than_among_a_few`.

**Cost.** Three more names in memory for each crewed lockout. An id is still found by a scan, which compares only hashes.

# halts-9: a release that the survivors had cited was granted after the outage

Found when a change of timing failed `nor_what_was_asked_for_at_any_time_in_the_outage_at_a_node_that_stayed_up`.

**How it showed.** Two of four lost power, and a release was asked for 2 s later. They came back after 130 s with unset clocks, and it was granted past its expiry.

**Cause**, by reading. The survivors had cited it in time, in the round that then stalled. One who came back cited it too, and the median of those three clocks met the deadline.

**Fix.** A voter that does not know the time cites no cargo in its first two rounds. That cargo is passed over, and its proposals are carried again under later clocks.

**Cost.** Up to two rounds with no head after such a start. A stall that ends on good clocks can still grant such a release, which is marked `LATE`.

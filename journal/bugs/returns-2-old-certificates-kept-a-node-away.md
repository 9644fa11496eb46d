# returns-2: old certificates kept a node away

**How it showed.** Asked for the latest certificate, one neighbour gave a true old one, and then the next. A node with 14 honest neighbours was not back in five minutes.
The review of d77cf73 found it.

**Cause.** A certificate that holds counted as a good answer. The honest neighbours truthfully lacked that ledger's pieces, and each got a miss for it. So the liar had the
fewest misses, and was asked again.

**Fix.** Whoever gives a certificate older than another neighbour claims to have is not asked for one again, until all the other claimants have been tried.
A false claim can then do no more than make the node ask its neighbours in turn.

**Test.** `one_neighbour_that_hands_out_old_certificates_does_not_keep_a_node_from_returning`.

**Cost.** None that was seen.

# returns-22: a vessel's proposal took 48 s to leave it

**How it showed.** The lab found it, in `thin-links` with seed 945120532 on 480 real processes. A vessel on 128 kbit/s down and 64 up learnt one of its verdicts after 75 s, where a follower is promised a minute.
That proposal was ordered 48 s after it was made, and later ones of the same vessel within 8 s.

**Cause.** The vessel was then sending up to three times what its uplink carries, as a node does for a while once it takes an idle uplink to have recovered. The run's only other slow proposal came in such a spell too.
A proposal is pushed once, in datagrams, and not at all if decisions have no room. All that follows, the offer and the answer, waits for room and goes on streams. The record does not show which of those failed.

**Fix.** A follower repeats its eight oldest proposals in turn once they have been pending for 8 s: one every 2 s, whole, to three neighbours, whether or not there is room.

**Test.** `a_proposal_whose_first_push_is_lost_gets_out_though_offers_find_no_room`.

**Cost.** Under 5 kbit/s from a node while it has such a proposal.

**Limits.** One that does not fit a datagram is not repeated. The spell itself is unchanged. Voters do not repeat: see [returns-24](returns-24-a-followers-return-took-127-s.md).

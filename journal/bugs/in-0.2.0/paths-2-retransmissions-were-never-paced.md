# On real links the shaper never held back a retransmission

**Found** while mending [links-8](links-8-guest-loses-full-packets.md), whose probe never left.

**Cause.** A link may send past the shaper while it has datagrams waiting. It judged that by QUIC's free space being under the buffer's size, and QUIC always takes one datagram's overhead off that.
So it always seemed to have some. The simulator has its own links, which were right.

**Fix.** It compares with the space that the new connection had.

**Test.** `a_link_knows_when_its_datagrams_have_left`. Whether this is why thin links overfill their uplinks (K1) was not measured.

**The fix had a fault.** After a peer moved, the shaper could hold back the first packet on the new path. QUIC's old loss timer then tripped one of its debug assertions, and ended the node in some 3 of 40 runs of three moves.
Nothing is held back until that packet has left.

# witness-3: no `vessel_dark` just after a start or a pause

**How it showed.** A tester found it, on 7 real processes. A crew's vessel had been dead for 30 s. For 8 s after a start or a pause, a node said that its alarms were current, and that there were none.
After the pause it also said, for good, that the vessel was last heard when the node woke.

**Cause.** A vessel that was never heard is dark ten seconds from the first look, but the list was current as soon as the node was live. And the first look after a pause took packets that had waited in the socket for news.

**Fix.** That look is passed over. The list is not `current` while it is too soon to tell of some crew's vessel.

**Tests.** The cases `vessel_dark_after_a_start` and `vessel_that_died_during_a_pause`.

**Cost.** While people are out, the list is not current for up to 10 s after a start, if their vessel is not heard, and for 5 s after a pause. A node that never runs for ten seconds raises no `vessel_dark`, and says that some may be missing. The count in its metrics does not say so.

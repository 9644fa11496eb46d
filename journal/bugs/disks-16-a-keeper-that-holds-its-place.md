# disks-16: one liar among the keepers could stop a node from ever sharing its history

**How it showed.** In a fleet of four, a keeper that replaced its link every 20 s kept a segment from counting as
shared, though two honest neighbours were there. So did one that took 32 kB every 20 s. The author then keeps all its
history, until its disk is short and it refuses telemetry. And neighbours that took nothing, as with short disks, were
sent 420 kbit/s for ever (simulated). Who found it was not recorded.

**Cause.** A lost link ended the transfer and left the keeper first in line, with its attempts forgotten. And any
progress was progress enough. Each new attempt sent a whole window again.

**Fix.** A keeper that loses its link in a transfer goes to the back of the line. So does one that takes under 8 kB a
second after the first 30 s, and another is drawn beside it. Only time in which the author's own link had room counts,
so a thin uplink draws no more keepers. One that has been silent is sent a packet at a time until it answers.

**Tests.** `a_keeper_that_keeps_replacing_its_link_does_not_hold_up_sharing`,
`a_keeper_that_takes_a_part_now_and_then_does_not_hold_up_sharing` and
`keepers_that_take_nothing_are_sent_next_to_nothing_until_they_do`.
`a_thin_uplink_sends_each_keeper_its_copy_about_once` guards the rest.

**Cost.** Beside slow keepers, a segment is sent to up to eight at once.

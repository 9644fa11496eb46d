# K30: after a power cut of the fleet, nobody was told that crews might be overdue

**Who found it.** The project listed it as a limit, and an independent audit held that the node could say it was unsure.

**How it showed.** If most machines reboot with their clocks at the time of the shutdown, each deadline is late by the length of the outage.

**Cause.** No clock has counted the outage. We had feared an alarm that would stand for good.

**Fix.** A head of unknown time opens one incident if any crew is out. It pages until someone acknowledges it, which also ends it.

**Tests.** `crew_that_is_out_while_the_whole_fleet_reboots_pages_as_perhaps_overdue_until_someone_signs`.

**Cost.** One page after each such power cut, even if the clocks were right. The deadlines themselves stay late.

# K14: a repeated NOT isolated was ordered as a new decision

**Found by** [the last check of 0.2.0](../outside-31-the-last-check-of-0.2.0.md). It has the signs of [record-4](record-4-signed-twice-on-a-slow-disk.md): a slow answer, and a second entry with the first's reason. That run's timing can't be repeated.

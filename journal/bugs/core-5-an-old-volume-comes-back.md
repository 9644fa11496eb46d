# core-5: an old volume that came back replaced newer saved writes (in part)

**How it showed.** A node saved a reading and a removal in a cut, and then booted once without its volume. It caught up, and saved a newer reading and raised the alarm again.
When the volume was put back, every node ended with the older reading and no alarm. A tester of the core found it.

**Cause.** A node takes all that its disk wrote to be later than any branch that has not heard of it, unless its log is seen to be a copy. The very same file is none.

**Fix.** The last bit of a stream's id says that it is the first on a new or restored disk. A branch that has such a stream, unknown here, and has heard of this disk too, was written
while this disk was away. Only the present start is then sure to be later. Each earlier one keeps its precedence only if the clock says that it was.

That left a disk between that had heard of no write of this one's. Nothing on the volume shows that it was away, but the key is not on it. So the node's folder lists each `data/` that it has
started on, in `volumes.json`. On one that has come back, any new disk's branch may be the one between.

**Tests.** `a_volume_that_comes_back_does_not_pass_for_later_than_the_disk_that_came_between`, `a_volume_that_is_known_to_have_been_away_gives_way_to_a_disk_that_never_heard_of_it`,
and the case `a_volume_that_comes_back_gives_way_to_the_disk_that_never_heard_of_it`.

**Cost.** A stream's id has 47 random bits. The folder has one more file.

**What is left, and no fix is possible.** The whole machine is away, and another is used with a copy of its key, and never hears of its writes. The first then starts with the very bytes that it would have
if it were the replacement, had been restarted in a cut, and the lost machine's clock had been fast. In that story its writes must stand.
`a_machine_that_was_away_can_be_the_very_bytes_of_one_that_came_after_a_fast_clock` shows that, and `a_whole_machine_that_comes_back_gives_way_to_one_that_never_heard_of_it` is expected to fail.

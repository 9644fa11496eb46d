# core-5: an old volume that came back replaced newer saved writes

**How it showed.** A node saved a reading and a removal in a cut, and then booted once without its volume. It caught up, and saved a newer reading and raised the alarm again.
When the volume was put back, every node ended with the older reading and no alarm. A tester of the core found it.

**Cause.** A node takes all that its disk wrote to be later than any branch that has not heard of it, unless its log is seen to be a copy. The very same file is none.

**Fix.** The last bit of a stream's id says that it is the first on a new or restored disk. A branch that has such a stream, unknown here, and has heard of this disk too, was written
while this disk was away. Only the present start is then sure to be later. Each earlier one keeps its precedence only if the clock says that it was.

**Test.** `a_volume_that_comes_back_does_not_pass_for_later_than_the_disk_that_came_between`.

**Cost.** A stream's id has 47 random bits.

**What is left.** If the disk between had heard of no write of this one's, it can't be told from one that was lost before it, and gives way.

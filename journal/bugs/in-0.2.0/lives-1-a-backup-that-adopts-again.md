# lives-1: a backup that adopted again passed for the true disk

**Found** while drawing up [the lives of a folder](../../design/the-lives-of-a-folder.md). The guide forbade it, and nothing enforced that.

**How it shows.** A backup from before a refounding is put back, and `refound adopt` is run on it. Its log says that the key has signed nothing in the new fleet, so in a stall it signs twice.

**Cause.** `adopt` wrote a sound first log whatever the verdict on the disk that it read.

**Fix.** The log of a copy says that it is an unused copy. It can still help the new fleet to begin.

**Test.** `an_old_disk_is_no_first_disk_of_a_new_fleet`. The fault is argued from the code: with the fix undone, twelve lives did not show it.

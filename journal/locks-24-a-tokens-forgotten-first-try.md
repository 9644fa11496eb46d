# locks-24: a token's forgotten first try (open)

**How it shows.** In a trial fleet, a node saves a release and is put back from a backup, while only a member that is cut off holds that release. The token asks again and withdraws that. If the holder returns within the two minutes, the first release is granted.

**Cause.** A token signs nothing, so its requests name no receipt (locks-21), and its withdrawal is of one proposal. A node refuses a second try only while it knows of the first.

**Why it is open.** It needs a receipt in unsigned requests too. That has not been tried. With a register it touches only the platform's word and grants from before the register, since people sign all else.

**Test.** `a_tokens_first_try_that_its_disk_has_forgotten_goes_with_the_second`, marked as expected to fail.

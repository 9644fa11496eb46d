# locks-26: one controller's withdrawals hold up two others (open)

**How it shows.** Cat once withdrew an override of a lockout, and so did Cal. Cat and Cy now sign one. If Cal signs and withdraws another before theirs is ordered,
theirs is refused as `signature_used`, and he can do that each time. The same goes for changes of the register. Nothing is granted wrongly.

**Cause.** A draft names the last receipt of its kind ([locks-21](locks-21-a-second-try-outlived-a-withdrawal.md)), which is Cal's. His next takes its place, and then
nothing shows that the draft came after Cat's.

**Why it is open.** To keep every receipt would let one person grow the ledger without bound. A draft would have to name one for each signer, which changes a format.
That has not been tried. Meanwhile any controller can revoke Cal's key, and no withdrawal voids that.

**Test.** `nor_can_he_once_one_of_them_has_withdrawn_the_like`, marked as expected to fail.

# locks-26: one controller's withdrawals hold up two others

**How it showed.** Cat once withdrew an override of a lockout, and so did Cal. Cat and Cy now sign one. If Cal signs and withdraws another before theirs is ordered,
theirs is refused as `signature_used`, and he can do that each time. The same goes for changes of the register. Nothing is granted wrongly.

**Cause.** A draft names the last receipt of its kind ([locks-21](locks-21-a-second-try-outlived-a-withdrawal.md)), which is Cal's. His next takes its place, and then
nothing shows that the draft came after Cat's.

**Found by** the fixer of locks-21, by reading.

**Fix.** A draft names the last two receipts, which are two people's, and either will do. Cal can replace only his own. Two controllers could replace both, but two could as well override.

**Test.** `nor_can_he_once_one_of_them_has_withdrawn_the_like`.

**Cost.** `consent.after` is a list, and a draft may be 32 bytes longer.

# edges-11: one large answer shut out every token

**How it showed.** A viewer held 31 MiB of bodies, and left a page of 35 MiB unread. Every token then got 429, for lockouts too. The review of d77cf73 found it.

**Cause.** A token under its share was granted any amount, which could overdraw the pool.

**Fix.** A claim is booked at no more than half of what is free. That ends its own token's share, and leaves the rest.

**Tests.** `one_large_claim_ends_its_own_tokens_share_and_nobody_elses`, and the case `one_large_answer`.

**Cost.** The memory held may pass the pool's 64 MiB by one large answer for each token. A set is still one item, however large.

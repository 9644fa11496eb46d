# a8: one token pushed out another's idempotency keys

**How it showed.** By reading. A node remembered the last 16,384 keys of observed writes, whoever's they were. Beside a busy bridge, another client's repeat soon added twice.
The review of d77cf73 listed it as known.

**Cause.** One queue for all tokens.

**Fix.** Each token has its own, and the longest loses its oldest. Keys still go with the disk, which is [outside-13](outside-13-a-repeat-across-a-lost-disk.md).

**Test.** `a_busy_client_pushes_out_only_its_own_keys`.

**Cost.** A remembered key is 96 bits of hash beside 32 of its token's name, where it was 128 of both.

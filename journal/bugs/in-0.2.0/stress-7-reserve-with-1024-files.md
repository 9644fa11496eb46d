# stress-7

Found by an independent tester of overload and limits.

**How it showed.** With a limit of 1,024 files a token has no reserve, so viewers' idle connections shut out a lockout.

**Cause**, from reading the code of 0.2.0. api/connections.rs:46: `room / 8 / TOKENS_MAX` is 0.

**Fix.** Where the reserve comes to less than two connections, each token's first two are served all the same, in the strangers' room if the shared one is full. The node uses no more files.

**Test.** `overload_and_access.reserve_with_1024_files`, and `every_token_has_its_reserve_however_small_the_room`.

**Cost.** Under a limit of 8,192 files, a flood of strangers from the same address can evict such a connection. Its client connects again.

# stress-7

Found by an independent tester of overload and limits.

**How it showed.** With a limit of 1,024 files a token has no reserve, so viewers' idle connections shut out a lockout.

**Cause**, from reading the code of 0.2.0. api/connections.rs:46: `room / 8 / TOKENS_MAX` is 0.

**Open.** `stress_cases.reserve_with_1024_files`.

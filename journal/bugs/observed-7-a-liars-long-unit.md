# observed-7: a liar's 10 kB run made a history query take a gigabyte

**How it showed.** A unit of 100 kB was copied into each of 10,000 updates. The review of d77cf73 found it.

**Cause.** Only clients were held to 32 bytes.

**Fix.** A peer's batch that breaks a limit of `state/limits.rs` is malformed, and such a cell is absent on every node.

**Tests.** `a_liars_long_unit_does_not_make_history_take_a_gigabyte`.

**Cost.** None.

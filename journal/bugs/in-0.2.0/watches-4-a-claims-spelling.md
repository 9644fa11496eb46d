# watches-4. A claim is not found under another spelling

**Found by** an independent tester of the watches and the bar.

**How it showed.** With no register, a bridge names A01-02 and its node goes dark. A0102 is then locked out, and is safe while its plant says NOT
isolated. 0.2.0 has it too.

**Cause.** `Tag::of_turbine` hashed the canonical name, which two spellings of one turbine need not share.

**Fix.** A claim's tag begins with what all spellings share, and readers look up that range.

**Test.** `isolation_coverage.claim_misses_another_spelling`.

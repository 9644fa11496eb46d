# check-7: a withdrawal was told that a pending decision was ordered first

**How it showed.** In the outside check, on seed 414845220. A node with an empty disk and a slow clock took a lockout whose signature counted as spent. Its withdrawal got `too_late`, saying that it "was ordered first", while it was pending (D11).

**Cause.** The refusal covers spent signatures too, and its text named only the other case. Such a decision can only be refused.

**Fix.** The text names both.

**Test.** The outside check, which allows `too_late` for a pending decision only if that ends as `signature_used`.

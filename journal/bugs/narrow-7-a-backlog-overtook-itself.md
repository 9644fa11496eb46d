# narrow-7: a long backlog overtook itself, and was refused

**How it showed.** A tester found it, on 7 real processes. In a stall one supervisor signed 1,000 lockouts at a vessel, which was out of reach when the stall ended. 191 were refused as `signature_used`.

**Cause.** Members [help to carry a long backlog](returns-11-a-full-backlog-on-double-hops.md), and drew its lockouts at random. The ledger remembers 256 signatures of a key, and refuses what is older than those.

**Fix.** Help is drawn only from the 128 places after the oldest that a member holds of that author.

**Test.** `a_dark_authors_long_backlog_does_not_overtake_itself_by_much`.

**Cost.** Members draw the same lockout a little more often.

**Limits.** Lockouts that reached no other node can still be overtaken by those that did.

In the tester's case all 1,000 are now final, and none was overtaken by more than 109.

# order-4 and order-7: a lockout waited for a dark author, or was refused for its new key

**How it showed.** A tester found both, on real processes. A vessel on a new disk saved a lockout, which the fleet heard of, and went dark. It stayed pending, and nobody else could lock that turbine out.
If the vessel was given a new key instead, the lockout was refused as `key_replaced`, a second before the vessel signed it again. And with a register, a draft with no key waited too.

**Cause.** Only its author could [recall](outside-23-an-old-repeat-on-a-new-disk.md) a key, and the fix that brought recalls ranked a second grant as worse than none.

**Fix.** For what protects, that is the wrong way round. A holder gives the author a minute of a running fleet, or a minute from its new key, and then forwards a lockout, a lock or a revocation. It is judged with no recall.
A draft's own key can repeat nothing, so it does not wait at all.

**Tests.** In the simulator, `a_lockout_that_waits_for_its_authors_recall_is_granted_though_that_goes_dark` and the next. In the ledger, `of_what_waits_only_a_guard_that_its_author_signed_can_be_forwarded`, and
`of_what_waits_under_a_retired_key_only_a_guard_is_granted_by_way_of_a_forward`, which replaces a test that demanded the refusal.

**Cost.** A change of the rules. The turbine is barred for up to two minutes. If that lockout repeats one whose key the ledger has forgotten, and its new disk has not found so by then, it is judged anew, as D7 allows on a lost disk.
A liar can forward it sooner. Other members' archives could answer in the author's place, but none keeps an index of others' keys.

**Since.** That second grant was a wrong answer, so the forward under a present key has been [replaced by a search](order-11-a-repeat-granted-for-a-dark-author.md), and the two tests in the ledger with it.

**Since.** It was ended by [a change of design](../design/a-lost-disk-waits.md).

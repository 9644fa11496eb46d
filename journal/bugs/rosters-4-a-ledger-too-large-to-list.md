# rosters-4, a19: liars grew the ledger until no node could fetch it

**How it showed.** 159 liars of 480 grew it to 23 MB, with marks of starts, long evidence against themselves, and vouches. The list of its 9,412 pieces did not fit a message.
The review of d77cf73 found it.

**Cause.** The list was sent whole, and the ledger kept all evidence for ever.

**Fix.** A list of over 512 pieces is itself cut into pages, which the certificate commits to and which are fetched like pieces. That lifts the limit to about 2 GB.
Evidence stays in the order alone, and the ledger says where. The same liars now reach under 12 MB.

**Tests.** `liars_under_a_third_can_not_grow_the_ledger_past_what_can_be_fetched`, `a_ledger_with_too_many_pieces_to_list_comes_by_its_pages`.

**Cost.** The ledger's form and hash. One more round trip for a ledger over about 1.5 MB. `/v1/equivocations` may wait for an entry to be fetched.

**What is left.** The marks and vouches stay. Simulated, three neighbours at 2 Mbit/s gave a ledger at 100 kB/s, so an empty disk with so few would take two minutes over 12 MB.

**A second fix.** Once passing starts had room for 1,024, the test was no longer the worst case. With all those, and dates that take ten bytes, 159 liars could take the ledger to over 13 MB, by arithmetic.
Now an honest mark is shorter, one whose numbers are longer than an honest one's takes the room of two, and the ledger keeps half of a vouched hash. The test reaches 9.6 MB, and allows 0.9 more for what it leaves out. Lockouts, which only a trial fleet's liars can make, are not counted. The test fills both kinds of start, adds withdrawals and recalls, and has a twin, `nor_with_a_thousand_starts_of_each_kind_and_the_longest_numbers`.

**Open until [K55](in-0.2.0/K55-vouches-had-no-bound.md).** Vouches have no bound: each key that is replaced gives each liar another say, of 144 bytes where it was 272. So it takes 159 liars some 1,300 new keys to pass two minutes at 2 Mbit/s, and 960 no longer do.
That only moves the limit, and `nor_can_those_who_stay_through_more` is marked as expected to fail. Each new key of a liar's own gives it 44 kB of marks too.
A quota for each voucher would lose what only one honest member holds: a liar's say looks just like a dark vessel's ([a5](a5-a-thief-of-a-retired-key.md)), so each must leave something.
The cure is to give vouches entries, chained like [keyed ones](outside-23-an-old-repeat-on-a-new-disk.md), and keep only the says in the ledger. A node could then not tell whether a retired key's snapshot counts until it
had fetched them all, so its reads of observed state would wait for the same bytes, and in the meantime it must neither vouch nor discard. That has not been built.

**A quota was tried, and not kept.** With 4,096 snapshots for each voucher, the open test's ledger stays at 12.2 MB, and the test passes. But with an honest member's quota used up,
`a_removed_members_last_update_survives_on_the_one_dark_node_that_holds_it` fails: a saved update never leaves that node. Liars can use it up, by handing it eight branches before each retirement of a key that they hold.
That trades a late return for lost data. Nor would either cure bound the ledger, since each of a liar's own keys adds marks and [forwarded ids](../../crates/protocol/ledger/src/once/forwarded.rs), which can't be forgotten without silencing what an honest key left pending.

# rosters-4, a19: liars grew the ledger until no node could fetch it

**How it showed.** 159 liars of 480 grew it to 23 MB, with marks of starts, long evidence against themselves, and vouches. The list of its 9,412 pieces did not fit a message.

**Cause.** The list was sent whole, and the ledger kept all evidence for ever.

**Fix.** A list of over 512 pieces is itself cut into pages, which the certificate commits to and which are fetched like pieces. That lifts the limit to about 2 GB.
Evidence stays in the order alone, and the ledger says where. The same liars now reach under 12 MB.

**Tests.** `liars_under_a_third_can_not_grow_the_ledger_past_what_can_be_fetched`, `a_ledger_with_too_many_pieces_to_list_comes_by_its_pages`.

**Cost.** The ledger's form and hash. One more round trip for a ledger over about 1.5 MB. `/v1/equivocations` may wait for an entry to be fetched.

**What is left.** The marks and vouches stay. Simulated, three neighbours at 2 Mbit/s gave a ledger at 100 kB/s, so an empty disk with so few would take two minutes over 12 MB.

**Open.** Vouches have no bound: each key that is replaced gives each liar another say, of 272 bytes. 159 liars and 960 new keys make 42 MB, which takes
nearly three minutes at 2 Mbit/s. `liars_who_stay_through_years_of_new_keys_can_not_keep_an_empty_disk_away_for_two_minutes` is marked as expected to fail.
A quota for each voucher would lose what only one honest member holds. The likely cure is to keep vouches out of what must be fetched before voting. That has not been tried.
Shorter hashes, or a quota with one snapshot free in each say, would only move the limit: a liar's say looks just like a dark vessel's ([a5](a5-a-thief-of-a-retired-key.md)), so each must leave something.

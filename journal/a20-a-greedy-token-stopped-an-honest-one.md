# a20: a greedy token stopped an honest one

**How it showed.** A token held 70,000 keys, and could have had 100,000. Another took 65,000, and the first could then add none.

**Cause.** A token's limit was half of what others left *now*, so whoever came later lowered it, even to below what it held.

**Fix.** As much again as a token holds is set aside for it, as far as its share went when it took that (`observed/src/shares.rs`). Others
get half of what is neither held nor set aside. So any number of later tokens leave it room to double, or to reach its share.

No rule can promise more without being told what each token needs: one that is greedy and one that is merely large send the same writes.
A token that has yet to write still gets only half of what is left, which after a dozen greedy ones is a few dozen keys. A floor for each of 256 tokens
would mend that, at the price of an eighth of the room for a hundred keys each, and was not built. It stays open
(`a_dozen_greedy_clients_leave_a_newcomer_a_hundred_keys`, marked as expected to fail).

**Test.** `a_dozen_greedy_tokens_leave_one_that_is_at_work_its_room_to_grow`, across a restart.

**Cost.** Room that is set aside may lie unused: beside a token with 50,000 keys, a newcomer gets 50,000 and not 75,000. `shares.json` has a new shape.

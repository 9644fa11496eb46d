# a20: a greedy token stopped an honest one

**How it showed.** A token held 70,000 keys, and could have had 100,000. Another took 65,000, and the first could then add none. The review of d77cf73 listed it as known.

**Cause.** A token's limit was half of what others left *now*, so whoever came later lowered it, even to below what it held.

**Fix.** As much again as a token holds is set aside for it, as far as its share went when it took that (`observed/src/shares.rs`). Others
get half of what is neither held nor set aside. So any number of later tokens leave it room to double, or to reach its share.

No rule can promise more without being told what each token needs: one that is greedy and one that is merely large send the same writes.

A token that had yet to write still got only half of what was left, which after a dozen greedy ones was a few dozen keys. So 100 keys and 8 KiB are now set aside
for each of the 256 tokens that a node can have, and a token gets no more than two thirds of what lies above those floors.

**Tests.** `a_dozen_greedy_tokens_leave_one_that_is_at_work_its_room_to_grow`, across a restart, `a_dozen_greedy_clients_leave_a_newcomer_a_hundred_keys` and
`every_client_gets_its_floor_within_the_quota_however_greedy_the_rest`.

**Cost.** Room that is set aside may lie unused: beside a token with 50,000 keys, a newcomer gets 50,000 and not 75,000. The floors take an eighth, so a third
greedy token gets about 16,500 and not 25,000. `shares.json` has a new shape.

# a35: a retired key convicts a forker and a thief's victim, or neither

**No fix is possible.** It was among the known issues at d77cf73.

**How it showed.** A forker keeps its vote if it gets a new key and the proof is ordered over ten minutes later. Within those minutes, a thief of the replaced key can have an honest member expelled, unless the stewards replaced it as `--stolen`.

**Why.** Take two stories. In one, a member forks and shows the second half to an honest vessel, which is dark while the key is replaced. In the other, a thief gets the old key afterwards, and a lying vessel
brings the same two signatures. Nothing in a signature shows when it was made, so the fleet receives the same bytes at the same time in both. Any rule convicts in both or in neither, and can choose only until when, and on whose word.
[Ten minutes for an old key](../design/ten-minutes-for-an-old-key.md) has the choice.

**Tests.** `a_replaced_key_convicts_for_ten_minutes_unless_the_stewards_forgive_it` and `a_forker_does_not_keep_its_vote_by_getting_a_new_key`.

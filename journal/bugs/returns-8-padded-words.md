# returns-8: padded words of a roll call filled every link

**How it showed.** With 70 liars of 256 that said the longest words which hold, honest nodes sent 1,461 kbit/s, and after 80 s none was live.
The review of d77cf73 found it.

**Cause.** Words were limited by count alone, and every one was pushed to everyone, stall or no stall.

**Fix.** A node that is live and making rounds hears a word, and neither passes it on nor fetches it. In a stall, 32 kB/s are shared evenly among the roster, and a word is passed on
only within its author's share. Honest members keep to theirs, so liars' calls can't make them fill the links with answers either. Words that come straight from their author and those that are passed on
have a share each. That alone held neither against [replays](votes-19-replayed-words.md) nor against [offers](returns-14-words-fetched-beyond-their-share.md).

**Tests.** `no_word_of_a_roll_call_is_passed_on_while_rounds_go_on`, `in_a_stall_a_liars_words_are_passed_on_only_within_its_share_of_bytes`, and those in `word_shares.rs`.
The long `liars_that_pad_the_words_of_a_roll_call_do_not_stop_the_fleet` now has all 186 honest nodes live throughout, at 322 kbit/s (simulated). The liar is `word-flood`.

**Cost.** A call that is made in the first four seconds of a stall may have to be repeated. At 480, a member that has answered everyone by name three times waits about 50 s for a fourth.

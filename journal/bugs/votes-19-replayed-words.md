# votes-19: one liar's replays kept a roll call from ever ending

**How it showed.** While a needed member of four was down, a liar called the roll for ten minutes and kept the answers. When the member had started again, the liar replayed them to it,
and nothing was final in the next two minutes, nor would have been (simulated). Two relatives showed in tests of the one part: a call was never answered if a call of an earlier start
was replayed after it, and at 1,000 members a call was forgotten while its answerer waited for the share that answering 333 liars had used up.

**Cause.** A node took only so many of an author's words, whoever brought them and however old they were. It owed each caller one answer, to the last tag heard, and for 30 s at most.

**Fix.** The rate at which words are heard is counted for each neighbour that brings them, so a replayer uses up only its own. A word that comes straight from its author is pushed on whatever
was replayed, and a node takes none of its own words back. Each of a caller's tags is answered in turn, and a call does not age while its answerer may not speak.

**Tests.** `old_answers_replayed_to_a_member_that_has_started_again_do_not_keep_out_the_new_ones`, `a_call_is_answered_between_replays_of_its_members_earlier_ones`,
`a_call_is_not_forgotten_while_answers_to_liars_have_used_up_the_share`.

**Cost.** A member that starts twice within one gathering is answered a word later.

**Fetching.** Replays could still use up the share and the rate by which a member's words are fetched and offered on, since nothing in an offer told an old word from a new one. A word's serial is now its author's clock, and
words that are over 45 s from the hearer's clock have a share and a rate of their own. `old_words_that_are_replayed_do_not_keep_the_new_ones_from_being_fetched` shows it. A liar can have its own words passed on under both shares.

**Many starts.** Calls hoarded from over 16 starts of one member could take all its places. A recent call now takes the place of one that is not: `a_call_is_answered_between_replays_from_forty_earlier_starts`.

**A wrong clock.** Nothing tells the new call of a member whose clock is over 45 s out from its old ones, and places went to whichever came first, which a replayer can arrange. A caller's tags now take their turns
in their own order, going round from the last that was answered. `so_it_is_though_its_members_clock_is_ten_minutes_out` shows it, for a tag that is first, last or in the middle.

**Limits.** Such a member waits a word, or 4 s, for each of its starts that is replayed. Where its words miss their two hops and must be fetched, they still share with the replays.

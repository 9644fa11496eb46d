# returns-14: a liar's words were fetched far beyond its share

**How it showed.** In a stall, a liar gave each of ten neighbours words of its own. Another node fetched three to six times [the liar's share](returns-8-padded-words.md) from them (simulated).

**Cause.** Words that claimed an old floor were charged to another share than the one that fetching went by. And all that were on offer were fetched if any of the share was left, and then charged to nobody.

**Fix.** There is one share for all words that are passed on, and what comes beyond it is owed, for up to ten minutes.

**Test.** `a_liar_that_claims_an_old_floor_has_its_words_fetched_only_at_its_share_of_the_rate`.

**Cost.** After a flood of replays, that member's words are not fetched for up to ten minutes. They are still pushed.

# outside-20: an idempotency key refused or swallowed a retraction

**How it showed.** A retraction under a key that had been used for something else was 422, and one with a malformed key 400. Worse, a plant that sent each
`false` under one key had the second answered with the record of the first, `final`, while the turbine stayed safe to board. The refusal was a known issue. Its fixer found the rest, by reading.

The first fix took a repeat anew, with another id, unless the node was sure that nobody had said `true` since. The outside check's `once` showed that to break D7. And one that was answered as a repeat did not stop a `true` that had yet to reach the node.

**Cause.** A repeated `false` and a new one look the same, and the node chose between them.

**Fix.** It does both. A repeat is answered with the record of the first, and is always said again by a *renewal*: a retraction with no key, whose reason is `repeat of` and that id.
The answer names it, and a live node holds the answer for up to 5 s until it is ordered. The command reports the renewal's outcome. A new disk learns the keys of retractions from the order, like any others.
The order never refuses a retraction as `repeated`. One under a key that was used for something else is taken, and that key goes on naming its first decision.

**Tests.** `a_repeat_of_a_retraction_with_its_key_gives_the_same_decision`, `a_repeat_of_a_retraction_stops_a_word_that_was_on_its_way_and_is_known_to_a_new_disk`, and `a_retraction_is_taken_whatever_its_key_was_used_for`.

Across a lost disk a repeated retraction may be a second entry, as D7 allows. A node on an empty disk
must take it in a cut, can't know the first's id, and must have it stand, so no system could do without.

**Cost.** Each retry of a retraction is a further entry, and takes back a `true` that came between.

## A repeated withdrawal got 404

**How it showed.** By reading. A withdrawal that is refused as `repeated` leaves what it encloses with no entry. If that was then lost with a disk, a repeat of the withdrawal got 404. So did the withdrawal of a final decision that a node had yet to fetch.

**Cause.** The id was looked up before the key was heeded, and "missing" was read as "none".

**Fix.** A repeat is read as its first was. An id that may lie in a gap gets 503 `history_missing`.

**Tests.** `a_repeat_of_a_withdrawal_that_was_refused_as_repeated_gives_the_same_decision`, and the end of `a_repeat_that_is_older_than_the_ledgers_keys_is_not_refused_while_its_entry_is_missing`.

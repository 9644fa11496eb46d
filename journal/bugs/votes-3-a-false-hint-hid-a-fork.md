# votes-3: a false hint hid a fork, and halted the fleet

**How it showed.** A liar showed each half of the fleet one branch, and passed on the next round's honest bodies with a hint that named a branch which
did not exist. Nothing was final again, and nobody was accused. The review of d77cf73 found it.

**Cause.** A body had one fault, drawn from all its drafts, and one draft's "waiting" hid every other's "misread". So nobody asked for its parents' prints.

**Fix.** What each draft lacks is asked for: the branches that one names, and the prints if any is misread. [The slow path](../design/the-slow-path.md) ends this halt too, by itself.

**Tests.** `a_fork_shown_to_two_halves_is_proven_and_halts_nothing_though_a_hint_is_false`, with the slow path closed. On seven real processes,
`a_fork_with_false_hints_halts_nothing_and_costs_its_author_its_vote`, which halted four times of four with neither fix. The liar is `false-hint`.

**Cost.** None without a liar. A false hint still puts off the asking by four waits for an answer, about 3 s on a geostationary link.

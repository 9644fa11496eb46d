# trust-1: an honest relay was blamed for what it passed on trust

Both ways were found by reading. Neither let anything unchecked into the view, the log or evidence.

**A forgery in the relay's own name.** Any member of a row may hand its relays a guest's beat, unchecked. A liar could name the relay itself as that guest, a round ahead. In a slow round the line left with nothing else in it,
and a sum that lists only its sender is taken for that sender's own beat. So subscribers would distrust the relay for an hour. A relay now gathers no beat of its own from another.
Test: `a_relay_sends_no_line_that_is_only_a_forgery_in_its_own_name`. Its first form, in a busy fleet, passed without the fix.

**A false branch.** A relay shows its line's signatures to a neighbour that has caught one of their authors, and is discredited for the epoch if one is false. They were no longer checked at all, so a lone forker could have that done
to its relays. Two with errors that cancel always could. Each is now checked by itself, once, before it is shown. Test: `a_relay_is_not_discredited_by_a_false_branch_that_it_passed_on_trust`.

**Read, and found sound:** the batch's equation against ed25519-zebra's single check, half-aggregates and sequels, `pairings_agree`, the median of known clocks, and reads beside the backlog.

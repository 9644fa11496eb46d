# votes-15: unread drafts piled up

**How it showed.** By reading. What a neighbour had sent of a round was forgiven at each check, though its drafts were kept. A few bytes can name thousands of
parents, so a liar could leave megabytes in every round.

**Cause.** The limit was on what came between two checks, and not on what was held. It left out sets of members, and it applied to each round alone.

**Fix.** A neighbour is charged for what is held of it, by what that takes in memory: 192 kB of pushes in each round, and 4 MB of answers in one round beside 2 MB in all others.
A quarter is for sums alone. A padded sum is not kept once it has been checked.

**Tests.** `unread_drafts_count_against_their_sender_for_as_long_as_they_are_held_and_keep_out_no_sum`, `a_neighbours_answers_are_limited_over_all_rounds`,
`the_sets_in_a_drafts_evidence_count_by_what_they_take_to_hold`.

**Cost.** None in an honest fleet. A lying neighbour can still have some 15 MB held.

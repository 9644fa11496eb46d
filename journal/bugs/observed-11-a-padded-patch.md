# observed-11: one relay held an honest author ever further behind

**How it showed.** Padded patches left a neighbour 198 s behind after five minutes. The review of d77cf73 found it.

**Cause.** The author was charged for work that the sender chose.

**Fix.** It is charged no more than the pages that changed are worth. A sender that wastes over a millisecond has its pushes ignored for a while.

**Tests.** `a_relay_can_not_keep_an_honest_author_from_its_own_neighbour`.

**Cost.** None.

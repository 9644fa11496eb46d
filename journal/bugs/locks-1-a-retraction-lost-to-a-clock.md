# locks-1 (outside-1): a retraction lost to a clock

**How it showed.** A platform in a cut said isolated, had its clock put back five seconds, and said NOT isolated. Both became final, and
every node called the turbine safe to board. A `false` dated a day ahead had every later `true` refused. The review of d77cf73 found it.

**Cause.** Words were ranked by the date that their node gave them, and bridges guessed which of a plant's words were news. The same cause is
behind edges-1, edges-2, edges-4, edges-5 and half of outside-4.

**Fix.** No clock ranks words.

- A `false` is a decision of its own, `Retraction`. It names a turbine and no lockout, never expires and can't be withdrawn. With no live
  lockout it is kept, and the turbine's next lockouts need their platform's word.
- A `true` names the lockout's last retraction by its position, or is `superseded`. An id would not do: it is known while the retraction
  is pending, so of two in a cut the earlier could be ordered last and then be named. A count could be guessed ahead. A position is
  known only once it is final, so whoever names it spoke after every retraction up to there.
- Retractions go ahead of their node's backlog, and first in a head. A node holds back a pending `true` until the retraction behind it is ordered. A node that holds a
  pending retraction takes no `true`, and does not call the turbine safe.
- A repeated `false` can't be answered with one that is pending, which may be final elsewhere and already named. Past four for a turbine,
  one is saved and held in the node, and stands for all that its token makes until it leaves.

**Tests.** `a_word_that_is_taken_back_in_a_cut_stays_so_though_…` (two), `a_platform_can_say_isolated_again_once_its_fast_clock_is_put_right`,
and the cases `word_and_clock` and `word_controls`. `no_turbine_is_safe_to_board_after_a_retraction_that_no_later_word_has_named` draws words, old
words, clocks, cuts, disks and restarts in the simulator. The rest of `stories/words.rs` and `ledger/words.rs` take the corners one by one.

**Cost.** The rules and the wire change. A plant or a person must name a retraction to answer it. A turbine that the register lets be boarded
with no word needs one after a `false`. The ledger keeps a name for each such turbine, 16,384 at most. A repeat that was answered with a
held retraction has that one's reason.

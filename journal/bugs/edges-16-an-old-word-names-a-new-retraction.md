# edges-16: an old word names a new retraction

**How it showed.** By reading, and then in tests. A `true` was granted over a `false` that was said after it, in two ways.

- A plant's retained `true` names the retraction at position 10. Its later `false` is left out of a refounding at position 10, which counts as a
  retraction at 10. Or it names a left-out retraction at 11, and the new fleet's first lands at 11 too.
- While a lockout had no retraction, any `after` was signed. In a cut, a `true` named the next position, and the `false` behind it got that.

**Cause.** [The design](locks-1-a-retraction-lost-to-a-clock.md) takes a position to be known only once it is final, and to be given out once.

**Fix.** Each refounding adds 10^12 to the `retraction` of every live lockout that needs a word or has had one, and to its later ones. The OPC UA bridge takes a retraction
from across a refounding for someone else's. A node signs no `true` that names a position which its order has not reached.

**Tests.** `no_word_from_before_a_refounding_names_a_retraction_after_it`, `a_word_cannot_name_the_position_that_a_later_retraction_will_get`,
and `a_retraction_from_across_a_refounding_is_never_taken_for_the_turbines_own`.

**Cost.** After a refounding, such a lockout's `retraction` is a long number and no longer a plain position. A plant that retains a made-up
`after` is still believed if a retraction later gets that very position. It could as well have named the real one.

# Lists of a third call were turned away, and their round took over four seconds

**Found by** the whole CI. `losing_the_first_three_lists_of_every_round_for_ever_costs_a_bounded_wait` failed with "round 93 has taken 4s", after changes that only moved a few bytes of telemetry.

**Cause.** When a round's first three lists are lost, three more listers are called, and then six. A node took lists unasked from the first six alone, once it held any. In round 91 only one of the second three could be read, and it came late, so the next six listed too. Members cited whichever list had reached them first. Those who had turned the others away had to notice, ask and wait before they held a quorum.

**Fix.** `is_welcome` takes lists from twice as many as are due, as it always meant to. A node that holds only lists of the second call knows that six are due, and so welcomes twelve. A fleet whose first listers are heard sends nothing more.

**Test.** The one above, unchanged. Its longest round fell from 4.2 s to 2.3 s. Three other seeds give 2.2, 2.3 and 2.2 s. All are simulated, and those three were not run without the fix.

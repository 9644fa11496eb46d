# K31: a fast clock's old reading passed for fresh where its author could not be asked

**How it showed.** By reading: a node that first saw the reading around its date showed it as fresh. An independent audit of the limits found it.

**Cause.** The date was taken as proof of the age.

**Fix.** A reading that came while its author was unreachable has `age_unknown`, until the author answers. The node forgets that when it restarts.

**Test.** `a_clock_is_unchecked_only_at_a_reader_that_gets_its_readings_after_their_author_has_gone_dark`.

**Cost.** A dark member's fresh readings have the mark too, at a node that got them second-hand.

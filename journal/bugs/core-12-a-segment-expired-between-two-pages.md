# core-12: history gave updates twice if its oldest segment expired between two pages

**How it showed.** With no fault. A client read the first page of 20,000 adds, the segment that its `next` pointed into expired, and it read on. The pages listed 8,883 of them twice.
A trend could count twice in the same way. A tester of the core found it.

**Cause.** A bookmark counted the items of one segment. Without that segment, all that the next one opens with was a gap from the very beginning, and the author filled it.

**Fix.** A bookmark says how far each stream has been given, down to the update within a batch, and a gap passes that on to the author (`history.rs`, `history/scan.rs`).
It has room for 128 streams. Past that it counts items as before, and if its segment then expires, what came before the next is listed as a gap that nobody is asked to fill.
To refuse the bookmark would not have done: filling the first gap can take longer than the oldest segment lasts, every time.

**Tests.** `a_segment_that_expires_between_two_pages_is_filled_from_where_the_first_ended` and `a_segment_that_expires_under_a_bookmark_of_too_many_streams_leaves_a_gap_and_no_repeat`.

**Cost.** The formats of a question, an answer and `next` change. A `next` grows by about 25 characters for each stream, to some 6 kB at most.

# votes-13: an answer expanded each of its sums to a whole round

**How it showed.** By reading. An answer leaves out the signers that its asker knows, and the asker filled those in before it looked at the size. In a test, 4,000 empty sums
became 400,000 parts. In a rough round of 480 that is 200 MB for one message.

**Cause.** Nothing limited how many sums were expanded.

**Fix.** No more are taken than fit a datagram, which is the most that an honest answer has.

**Test.** `an_answer_of_many_sums_does_not_expand_each_to_a_whole_round`.

**Cost.** None.

# observed-30: a node that had just started showed a removal beside what it removed

**How it showed.** In the case `mix`, with seed 4711. One node was restarted while another came back on an old disk. For a second the first showed the second's new batches beside the values that they had deleted.
The fixer of outside-22 found it, by that case.

**Cause.** [outside-19](outside-19-a-removal-shows-late.md)'s wait for a join ended as soon as the reader had caught up, since its reads must then show all that its neighbours claimed.

**Fix.** Its reads open only once that wait is over, and no later than one such wait after it has caught up (`Replica::may_open_reads`).

**Test.** `a_reader_that_catches_up_before_the_join_has_come_opens_no_read_until_it_does`, and the case `mix`.

**Cost.** While any member has two branches under its present key and does not join them, each node's reads open 20 to 30 s after it has fetched those. A liar can see to that.

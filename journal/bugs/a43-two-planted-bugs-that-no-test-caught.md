# a43: two planted bugs that no test caught

**How it showed.** The run of `tests/planted` at b8d0d5f missed both. Other code had come to make up for each in the test that was named for it.
The review of d77cf73 listed it as known.

**`accusations_outlive_a_restart`.** The node that restarted was the one whose accusation had been ordered, so the ledger had spent it. The cure is needed for an accusation that another overtook, which stays in the log
and gets no verdict. `an_accusation_that_was_overtaken_is_not_brought_back_by_a_restart` catches it.

**`fork_asked_for_by_deltas`.** Once an author is quiet, any deltas that lead nowhere are followed by pages, and the test's forker was quiet. The cure is needed while it goes on writing: without it, a side asks
for the same runs again until its neighbour has dropped them. `a_side_soon_takes_the_longer_branch_though_it_is_still_being_pushed_the_shorter` catches it. Writing that test found [votes-21](votes-21-a-forker-that-never-fell-quiet.md).

# a43: two planted bugs that no test caught

**How it showed.** The run of `tests/planted` at b8d0d5f missed both. Other code had come to make up for each in the test that was named for it.

**`accusations_outlive_a_restart`.** The node that restarted was the one whose accusation had been ordered, so the ledger had spent it. The cure is needed for an accusation that another overtook, which stays in the log
and gets no verdict. `an_accusation_that_was_overtaken_is_not_brought_back_by_a_restart` catches it.

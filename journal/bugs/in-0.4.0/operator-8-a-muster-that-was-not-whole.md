# operator-8, record-4, C18: a muster that was not whole did not say so

**How it showed.** A node on a new disk said that no roll call was under way. Just after a cut, people were in old places with no warning. A removed vessel left the list of unheard members. A node that had read only 20,000 decisions showed older places than its neighbours. An independent tester of the operator's tools, and another who checked records of clients found it.

**Cause.** The muster took a route to a member as proof of having its updates, `/v1/roll-calls` had no test at all, and the reading of the order had a silent limit.

**Fix.** Both answers take `unheard` from observed state's one test of completeness, and add the members that left since an open roll call began. The order is read back for 30 days, and the muster is not `current` until it is. See [the design](../../design/the-muster-by-what-was-seen.md).

**Test.** `node_on_a_new_disk_never_says_for_sure_that_no_roll_call_is_under_way`, `muster_names_a_dark_vessel_that_was_removed_until_the_next_roll_call`, `muster_names_each_member_whose_sighting_it_lacks_just_after_a_cut`, `the_order_is_read_back_past_twenty_thousand_entries_until_an_entry_is_a_month_old`.

**Cost.** The first muster after a start reads up to a month of the order in the background.

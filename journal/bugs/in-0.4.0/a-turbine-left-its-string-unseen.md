# A turbine left its string by a change that did not say so

**Found by** an independent tester who played faults that the manual admits.

**Seen.** A stewards' command of 0.3.0, a motion drafted with no live node, and a passkey that signed the text of rules 6 each took a turbine out of its string. The string's next lockout left it running.

**Cause.** A row replaces the old row whole, so whatever could not spell a group dropped it.

**Fix.** Under rules 9 a change must name each group that a turbine leaves, and its text says so. Those rules take no signature on the text of rules 6.

**Test.** `motion_that_was_drafted_with_no_live_node_takes_no_turbine_out_of_its_string`, `passkeys_take_a_turbine_out_of_its_string_only_by_a_text_that_says_so`.

**Cost.** A turbine can't leave a group by a motion that is drafted with no live node, or by the command of 0.4.0.

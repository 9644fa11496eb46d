# state-16

Found by an independent tester of observed state and history.

**How it showed.** History takes another key's `next`, and lists that key's updates under this one.

**Cause**, from reading the code of 0.2.0. `Position` (api/history.rs) holds the gap's own query, and `History::add` names each item by the key that was asked for.

**Fix.** History's `next` bears the same digest of its query and node as an export's.

**Cases.** `state_cases.a_next_of_another_key_lists_nothing_under_this_one`.

**Cost.** A client must keep its span the same from page to page.

# state-12

Found by an independent tester of observed state and history.

**How it showed.** An export of a folder does not say `unordered`.

**Cause**, from reading the code of 0.2.0. observed/history/turns.rs:55 looks the prefix up as a whole key. That also silences the warning for an author whose second disk turns up between two pages.

**Fix.** An author has the key if the query names any of its keys. CSV says `absent`, `incomplete` and `unordered` in headers, and a trend has `absent`.

**Cases.** `state_cases.an_export_says_when_an_authors_order_is_unknown`.

**Cost.** None.

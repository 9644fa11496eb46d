# outside7-7: an exported people.csv did not survive ordinary editing

**Who found it.** An independent tester, with ordinary outside tools.

**How it showed.** Excel garbled an accent, a column of remarks got the sheet refused, and an empty `full_name` erased the name.

**Cause.** The export had no byte-order mark. The reader asked for `key`, which `apply` ignores. An empty text was taken as a value.

**Fix.** The export has the mark, `diff` and `apply` ask for no `key`, and an empty full name keeps the name. A row still needs its position or its role, and the guide now says so.

**Tests.** `exported_people_keep_their_accents_and_full_names_beside_a_column_of_remarks`.

**Cost.** A full name can be replaced, but not erased.

# A crew's record, by its grants

**The problem.** An entry names the turbine and crew that were live when it was judged. So `log --crew` lacked whatever came after a relief: a lock-off, an override, a late clear and its withdrawal (week-11, clients-7). A patch for lock-offs went by today's register, so the past changed when someone moved.

| Option | Outcome |
|---|---|
| Put more in each entry's scope | It changes what the ledger writes, and does nothing for the entries that exist. |
| Remember each admitted lock while reading | A filter is read in pages, from any `after` or `from`, so the answer would depend on where the reader began. |
| An index by crew | Another table to rebuild and to check, for a rare read. |
| **Follow each entry back to its grant** | Chosen. It keeps no state, and every node gives the same answer. |

Only the last was built, and its cost was not measured. It takes a look-up for each lock-off, withdrawal and entry with no turbine. An override names people and no locks, so it reads back to theirs, a page at a time.

**What it can't do.** Someone may lock on while their own crew is not aboard. No entry says whose crew they were in, so those locks still go by today's register.

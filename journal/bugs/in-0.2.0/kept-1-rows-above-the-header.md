# kept-1: rows above the header

**Found by** an independent tester of the commands and observed state.

**How it showed.** A sheet was sorted together with its header, so the row that has T044 need a word stood above that. `register change` exited 0 with the other rows alone, and T044 was safe to board with no word.

**Cause.** `Sheet::read` takes every line above the header for a title, even one that parses as a whole row.

**Fix.** A sheet is refused if a line above its header has several cells and could be read as a row.

**Test.** `commands_and_drafts.rows_that_were_sorted_above_the_header`.

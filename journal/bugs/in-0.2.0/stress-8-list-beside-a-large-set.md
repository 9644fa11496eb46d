# stress-8

Found by an independent tester of overload and limits.

**How it showed.** `observed list` pads every row to its widest value, and runs out of memory beside one large set.

**Cause**, from reading the code of 0.2.0. cli/print.rs:31 builds the whole padded table.

**Fix.** Every table is printed row by row, and no column is padded to a cell of over 160 characters.

**Test.** `overload_and_access.list_beside_a_large_set`, and `a_wide_cell_widens_only_its_own_row`.

**Cost.** The rest of that one row is out of line.

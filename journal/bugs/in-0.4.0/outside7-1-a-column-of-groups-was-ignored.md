# outside7-1: a sheet's column of groups was ignored, so a string was locked out without one of its turbines

**Who found it.** An independent tester, with ordinary outside tools.

**How it showed.** A spreadsheet split the exported `S1; south` at the semicolon, and saved the header as `groups;`. `apply` said that the register had all of it already. `S1/south` and `#N/A` became groups.

**Cause.** An unknown column refused a sheet only if `platform` was missing, and was never named.

**Fix.** A sheet with an unknown column must have `groups`. Every ignored column is named. The export separates groups with `|`. A spreadsheet's error is refused in any cell that is read. A founding, `diff` and `apply` refuse a new group that joins other groups' names, and the last two name each new group. The first try compared the pieces as loosely as turbines' names. Variants of a sample sheet showed that it then refused any two Cyrillic words.

**Tests.** `turbine_joins_its_string_by_an_export_that_a_spreadsheet_splits_at_semicolons` and `sheet_that_would_leave_a_turbine_out_of_its_string_is_refused`.

**Cost.** An asset system's export needs an empty column `groups`. `register change` and a motion do not check for joined names: their signers read each group.

# field-1: a sheet of positions clears the platform

**Found by** an independent tester of the field.

**How it showed.** A sheet that corrected only a position left the turbine with no platform and no need of a word, so it was safe to board while its plant said NOT isolated.

**Cause.** A column that was left out became an empty value, and the ledger replaces a row whole.

**Fix.** [A blank takes nothing away](../../design/a-blank-takes-nothing-away.md), for crews and people too.

**Test.** `field_gateways.sheet_of_positions_alone`, `no_blank_takes_a_platform_or_its_word_away`, `a_blank_in_a_row_does_not_undo_a_change_that_overtook_its_draft`.

**Cost.** An empty cell no longer clears a value: `none` does. A row with no platform is drafted only at a live node.

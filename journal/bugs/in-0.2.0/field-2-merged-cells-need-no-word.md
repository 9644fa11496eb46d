# field-2: merged cells need no word

**Found by** an independent tester of the field.

**How it showed.** Under merged cells every turbine but the first was founded with no platform, and was safe with no word.

**Cause.** Two empty cells meant that no word was needed.

**Fix.** A new turbine's row must name a platform, or say `none` or `false`.

**Test.** `field_gateways.merged_cells`, `a_new_turbine_under_merged_cells_is_refused`.

**Cost.** A sheet of turbines with no platforms needs one more column.

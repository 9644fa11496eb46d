# week-22: a name and a unit id

**Found by** an independent tester of a first week's use.

**How it showed.** A sheet with `name` and `unit_id` was refused for a duplicate `name`.

**Cause.** Both were read into one field.

**Fix.** `turbine` and `unit_id` serve only where there is no `name`.

**Test.** `first_week.an_asset_export_has_both_a_name_and_a_unit_id`.

**Cost.** None.

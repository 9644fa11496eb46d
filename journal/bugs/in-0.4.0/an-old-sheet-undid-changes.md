# An old sheet undid every change since its export

**Found by** a reader of the manual, which warned of it.

**Seen.** Applying an old export took a turbine out of its string, or gave a role back.

**Cause.** `apply` compared the sheet only with the present register.

**Fix.** An export keeps the rows as they were, in `.exported.json`. A row that only others have changed is left alone, and a row that both have changed is refused.

**Test.** `old_sheet_undoes_no_change_that_others_have_made_since_its_export`.

**Cost.** A sheet that was not exported, or is copied without that file, is compared as before.

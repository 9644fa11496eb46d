# yard-7: an unused copy after `adopt`

**Found by** an independent tester of the operator's tools.

**The promise.** By the changelog, a folder that is copied after `refound adopt` is no old disk if it is unused and its node helps the fleet to begin.

**How it showed.** One of two survivors' folders was copied into place before its first start. It did not vote, and the new fleet had not begun after a minute.

**Cause.** `Provenance::judge` calls a log unused only if it has nothing but its opening, and `migrate` always adds the watches.

**Fix.** A survivor's first log ends with a second opening record, and a log that ends so is unused.

**Test.** `kept_through_refounding.unused_folder_that_is_copied_after_adopt`.

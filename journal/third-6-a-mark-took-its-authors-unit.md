# third-6: a mark took away the unit that its own author had given (open)

**How it showed.** One member gave a `fleet/` reading MW and an age limit, while another set a bare value in a cut. The second lost its disk and set another, while the first marked the key bad.
It then had no unit, and never turned stale (O19). A tester found it, on real processes. It is new with the fix of [edges-30](edges-30-a-moved-mark-kept-its-unit.md).

**Cause.** The mark replaced its author's cell, the only one that had the unit. The write that it copied had gone, so it no longer counted for units.

**Test.** The case `mark_by_the_member_that_gave_the_unit` is marked as expected to fail.

# gauge-8: a later restore undid a mark that had waited

**How it showed.** A deletion was repeated on an empty disk, and the key was marked. The value came back, and showed as bad. After a new key and a restore it was good again (O19). A tester found it, on real processes.
It was new with the fix of [replay-5](replay-5-repeats-from-both-sides-of-a-new-key.md).

**Cause.** The new key's branch had heard of none of the old key's streams, so the search met the old repeat again, and made its join again. The restore had forgotten the mark's intent, and the check of that join looked only at the value.

**Fix.** An intent is followed only if its repeat has yet to be taken out. And a join that is made again keeps any quality that the real one had given (`remarked`).

**Test.** `a_mark_that_waited_after_a_repeat_outlasts_a_later_restore`.

**Cost.** None.

# stress-6: drafts of a megabyte

**Found by** an independent tester of load and bad input.

**How it showed.** One token's drafts took 500 MB.

**Cause.** A retraction was kept before it was validated.

**Fix.** Every request is validated before it is kept, which bounds its size.

**Test.** `overload_and_access.drafts_of_a_megabyte`.

**Cost.** None.

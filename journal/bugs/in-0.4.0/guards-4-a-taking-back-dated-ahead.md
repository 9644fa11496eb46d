# guards-4: a taking back that was dated ahead kept every node from sighting its person

**How it showed.** A member published a true taking back with a dating a year ahead. Every node then drafted sightings for that date, and refused its own drafts. An independent tester of roles and limits found it.

**Cause.** Nobody signed a dating, and a draft was dated after whatever it followed.

**Fix.** Datings are not read. A sighting follows a taking back by naming it, and no draft is dated further ahead than its node accepts. See [the design](../../design/the-muster-by-what-was-seen.md).

**Test.** `sighting_follows_a_taking_back_that_is_dated_a_year_ahead`.

**Cost.** None.

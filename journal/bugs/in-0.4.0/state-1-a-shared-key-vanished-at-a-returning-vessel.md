# state-1, state-6: pages lacked a member's updates with no warning

**How it showed.** A returning vessel showed no `fleet/mode` for a minute, though nobody had deleted it. A page of a new member's keys was empty and sure. An independent tester of observed state found it.

**Cause.** A page was marked only if the *old* snapshot of the lagging author had such a key. A writer drops an entry that another member has buried, and the vessel lacked that member's replacement.

**Fix.** Every page that an author could write to lists the author as `incomplete` while the node is behind, or has no proof since a break. See [the design](../../design/one-function-for-every-read.md).

**Test.** `an_empty_page_names_an_author_whose_first_writes_have_yet_to_come`, `shared_register_vanishes_only_with_a_warning_at_a_returning_vessel`, `page_that_lacks_a_members_first_writes_is_incomplete`.

**Cost.** A read just after a cut waits up to 3 s. With no break, a reader counts as behind only after 4 s, and [the writer now waits as long](record8-1-a-crash-erased-shared-values.md) before it drops its entry.

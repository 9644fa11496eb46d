# A recovering author passed for whole

**Promise.** After a start on hearsay, a node lists each author as `incomplete` until that author has proved that the node holds all that it saved.

**How it showed.** An author on a new disk answered with an empty head before it had fetched its lost branch. The reader took that for proof.

**The first fix** put a flag in the head of an author whose disk was new. It was [reverted](three-stories-with-no-slack.md), because it redrew three simulated stories. Reading it again showed two more holes:

- A snapshot that is dated a moment ago is a proof too. A recovering author that had a client passed for whole without being asked.
- A disk is new only for one start. A second start before the author had caught up passed for whole, and so did a machine that was put back with its list of starts.

**Fix.** Any author that has not caught up since its start is recovering. Its head says so. Its first batch notes the same in the hidden key `#recovering`, and its first batch after catching up prunes that note.
Release 0.3.0 folds both like any other fact. Such a proof still serves a bridge's list of sessions and a node that resumes an author, so an island keeps its good values.

| Option that lost, by argument | Why |
|---|---|
| The author holds the question until it has caught up | In an island it never would, and its bridge's values would be stale. |
| After a start, trust no date and ask every author | 480 heads take two minutes on 64 kbit/s. |
| The author signs that it has caught up | No author of 0.3.0 does, so all of those would be asked, and each searches its disk to answer. |

**Cost.** After a start of a whole large fleet, a head that comes too early is asked for again, after 2 to 8 s. Reads list that author as `incomplete` meanwhile.

**The fix's own mistake.** A node also asked the recovering authors that were writing, though such an author's first snapshot after it has caught up is the proof. After a founding of 480 real nodes, heads took some 6 ms of each node's second.
Each question also counted all the open questions, so that cost grew with the square of the fleet. Now a node asks no author whose recovering snapshots keep coming, and keeps the counts.
A first patch for that failed its own test: it measured from when a snapshot was signed, and a small fleet's `quiet` is shorter than a snapshot's way. The wait now runs from the snapshot's arrival, and is 8 s at least.

**Idle authors were still asked** by every node that started with them. Among 2,000 real idle nodes that was 200 questions and 200 answers a second at each node, or 190 kbit/s and 15 ms, for over 40 s after the founding.
A node that lacks over 64 proofs now asks four a second, and asks at full pace for the authors that a client reads. That read waits up to 3 s. With no reader, 2,000 idle authors take eight minutes.
The other way was for every author to sign a batch as it catches up. We did not build it, since an idle fleet would then hold, log and compare 2,000 snapshots that say nothing.

**Test.** `an_author_on_a_new_disk_is_incomplete_until_it_has_caught_up_itself`: quiet, writing, and started twice.

**Three tests had their setup changed, and none its checks.** Two compared the bytes of an author's second batch, which now prunes the note. They let the author catch up first.
`what_is_not_wanted_comes_once_a_period_and_says_how_old_it_may_be` held only if the reader's first refresh, whose time is drawn, came in the first half of a period. Otherwise the snapshot turned a period old during the test, and was rightly fetched.
The test now signs its snapshot just before a refresh.

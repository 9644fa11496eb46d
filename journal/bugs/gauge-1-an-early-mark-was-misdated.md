# gauge-1 and gauge-2: a mark that was made again had the wrong time (in part)

**How it showed.** A node marked a `fleet/` reading before it had caught up. Another member's later, good reading then turned bad, even one that had seen the mark (gauge-1: O3, O19). And an older one stayed good if the
node had written anything before it, or stayed `stale` under a mark of `bad` (gauge-2: B22). A tester found both, on real processes. The first was new with the fix of [record-4](record-4-a-mark-on-an-empty-disk.md).

**Cause.** The node noted only the stream of such a mark. It chose the values to mark by when that stream began, and dated the new mark by when it had caught up. It also made again a mark that had found its value.

**Fix.** Only a mark that finds no value is noted, with its time. It is made again with that time, if the value is older and the node has not written the key since (`Writer::mark_again`).

**Tests.** `an_early_mark_spares_a_dark_members_later_reading`, `and_one_that_had_seen_it_or_a_later_write_whatever_the_clock_said`, and `an_early_mark_finds_a_value_from_after_its_starts_first_write_though_that_is_stale`.

**Cost.** The format of a note, and 14 bytes for each such mark until the node has caught up. History lists the mark at its client's time, after updates that have later ones.

**What is left.** A repeated mark is made again if its first is still on a dark node by then, and stays, since the new batch has no fingerprint. A reading from between the two is then marked.
`nor_does_it_stand_if_its_first_comes_only_afterwards` is expected to fail. To make no keyed mark again would mend that, and would leave a dead source's reading good far more often, which is worse.

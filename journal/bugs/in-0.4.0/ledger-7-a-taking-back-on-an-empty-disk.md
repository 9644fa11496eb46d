# ledger-7: a taking back on an empty disk left its person accounted for

**How it showed.** A vessel lost its disk in a cut, and took a sighting back. The person was shown at `unknown`, and accounted for. An independent tester of the ledger and the muster found it.

**Cause.** The empty disk dated the taking back 1970, and one node's declarations were ranked by date.

**Fix.** An answer counts only if it names every taking back of that person, or a later one from the same start of the same node. See [the design](../../design/the-muster-by-what-was-seen.md).

**Test.** `taking_back_on_an_empty_disk_in_a_cut_undoes_its_nodes_earlier_sighting`.

**Cost.** A taking back from across a cut undoes even a sighting that was truly later.

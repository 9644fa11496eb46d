# A platform that was taken back from a forger was distrusted under its new key

**Found by** an independent tester of the core, on real processes (core-1).

**How it showed.** The stewards replaced the key of a platform that had forged aggregates. When the only other platform went down, four members of five were up and linked, and decided nothing.

**Cause.** A node refuses for an hour whatever a forger passes on. It kept that record by member, and no change of key cleared it. Two more records had the same fault: of members that had bluffed about their round, and of those that had brought false evidence.

**Fix.** One function, `Node::pardon`, clears all four records of distrust when a member's key changes. They are still four tables, since each has its own term and its own reader.

**Test.** On real processes, `stalled_fleets.platform_taken_back_from_a_forger_joins_the_rest`. No test shows the other two records.

**Cost.** None. A forger whose key has not been replaced is still refused for an hour, even if it is the only link.

# swarm-1: the simulator's audit took a right refusal for a broken rule

**How it showed.** In a search with liars, 16 of 1,650 seeds broke "a withdrawal that comes first stands". The six that were traced had a register, and had each withdrawn a proving.

**Cause.** Under rules 7 a withdrawal is `too_late` if another try has done the same. The audit knew that of every request but a proving and a word of isolation. The ledger was right.

**Fix.** The audit takes that refusal while, by its own record, a proving stands that outlasts the request, or a word that was granted after it.

**Test.** Seeds 530000030011 (`fork-bomb`) and 530000110031 (`censor`), at af10e6cf.

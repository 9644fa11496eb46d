# clients-10: a command said REFUSED of a request that was still open

**How it showed.** An override was signed by a controller and then by someone who is none. The command exited 3. The draft stayed, and one more
signature took a lock off. A tester of the clients found it.

**Cause.** The refusal of one signature was reported as that of the decision.

**Fix.** Once one of its signatures has been taken, the command says which was refused, names the draft, and exits 4.

**Test.** The case `refused_override_stays_open`.

**Cost.** None.

# A copy voted beside its original, and had the member expelled

**How it showed.** The case `twins_are_told_and_leave_doubt_until_one_stops` starts a fresh backup while its original runs. Under the rule of lists it failed in 8 runs of 8.
In four more, on real processes, the member was expelled within 10 to 14 s. Release 0.1.0 lasted the 30 s in four of four.

**Cause.** A clearance covers only what the key signed before this start. The copy was cleared about a second after it started, between two idle rounds, and both machines signed the next.
The old rule had no guard either. Its markers took longer, so the original's next event voided each before it came back.

**Fix.** A node abstains for 15 s after it has seen an event of its own that it did not sign. So does a suspect disk whose last beat is within eight rounds of its clearance,
since two of the four copies never saw such an event. It is cleared and live meanwhile, so a stall in those seconds can't leave it suspect.

**Cost.** A node that is put back on an old or empty disk within seconds of its last beat votes 15 s later.

**What is left.** An original that is cut off for longer than that can still sign beside its copy when it returns.

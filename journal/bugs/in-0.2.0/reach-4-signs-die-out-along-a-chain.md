# reach-4: signs die out along a chain

**Found by** an independent tester of the core, on real processes.

**The promise.** A turbine is safe again once its platform is heard, and faults of the network cost only time.

**How it showed.** In a chain of ten with a register, the far end was live throughout. Now and then it called the first platform silent, and so its turbine `unknown`.

**Cause**, from reading the code. Past two hops a sign moves only when it is asked for. A node asks a random neighbour, five seconds after its last came, and that one hands on only a sign that seems under about five seconds old (`Signs::recent`). So each hop loses some.

It is open.

**Test.** `reach_cases.end_of_a_long_chain_loses_its_permit`. It failed in two runs of three, with 8 and 9 of 30 looks, so it is run only by name.

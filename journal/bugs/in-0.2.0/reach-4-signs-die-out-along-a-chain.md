# reach-4: signs die out along a chain

**Found by** an independent tester of the core, on real processes.

**The promise.** A turbine is safe again once its platform is heard, and faults of the network cost only time.

**How it showed.** In a chain of ten with a register, the far end was live throughout. Now and then it called the first platform silent, and so its turbine `unknown`.

**Cause**, from reading the code. Past two hops a sign moves only when it is asked for. A node asks a random neighbour, five seconds after its last came, and that one hands on only a sign that seems under about five seconds old (`Signs::recent`). So each hop loses some.

**Fix.** A node that had to ask for a sign [follows its author](../../design/signs-reach-every-node.md) at the neighbour that answered, and is sent each new one at once. The cost is given there.

**Test.** `message_reach.end_of_a_long_chain_loses_its_permit`. It failed in two runs of three, with 8 and 9 of 30 looks. It takes over two minutes, so it is run only by name.
Simulated: `the_end_of_a_chain_never_stops_believing_a_word` and `signs_that_say_nothing_new_find_another_way`.

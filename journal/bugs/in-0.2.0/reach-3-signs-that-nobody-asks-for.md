# reach-3: a node three hops away never hears a claim

**Found by** an independent tester of the core, on real processes.

**The promise.** No turbine is safe a minute after its bridge falls silent.

**How it showed.** In a chain of six with no register, the first platform's bridge came and died. The nearest three called the turbine `unknown`. The other three called it safe, and gave permits, 70 s later.

**Cause**, from reading the code. A sign is pushed two hops, and goes further only if it is asked for. A reader asks only for members that it knows a lockout to rest on, and a claim is known only from a sign. `show_claims` serves only new links.

**Fix.** Whoever holds a sign that says something new [offers it to every neighbour](../../design/signs-reach-every-node.md). So is a dark platform's last claim, to each new one. The cost is given there.

**Test.** `message_reach.end_of_a_chain_never_hears_a_claim`. Simulated: `the_end_of_a_chain_misses_a_dead_bridge` and `a_dark_platforms_claim_goes_on_along_a_chain_that_was_broken`.

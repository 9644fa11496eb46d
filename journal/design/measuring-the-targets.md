# Three things that the lab measured wrongly

We read the lab against the wording of the targets, because one figure made no sense. All figures are of real processes, at 480.

**A kill seemed worse than a cut.** At 2fba273 the p99 in the 30 s after 150 were killed was 9.3, 8.2 and 8.5 s, and after a cut 5.6, 7.3
and 5.3. We suspected leftovers of the rejoin that came before. But in each run the slowest proposal was in the last 20 s of the phase, which ended with a
second kill, of the last nine to spare. A wait belongs to the phase in which it began, so that kill's victims were charged to the first.
With a phase in between, a short run of cfa91b5 gave 6.7 s for the first kill and 7.9 for the time before the second. So the fall in that figure is the
scenario's doing and not the code's, and the new phase has its own row in [the table](figures-before-sums.md#against-the-targets).

**With none to spare, the load was a quarter short.** That many requests were refused as conflicts. When the next step of a job belonged to a
dead node, the lab's crews began a new job instead, so locked turbines piled up. They now take the oldest step whose node is running,
and under a tenth are refused.

**"At every connected node" was pooled.** It mixed all the nodes' waits, and so came out the same as at the proposer, 4.3 s. It is now the wait
until the last of them, which is 5.3 s.

**What is still rough.** The lab probes five updates a second, so the p99 age in a phase of 30 s is one of its two worst probes. More probes would add to the CPU
that is being measured.

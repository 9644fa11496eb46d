# Judging a fleet from outside

**The problem.** A fault run is worth what its checker is worth. One that shares code with the node
shares its mistakes. One that guesses what an unanswered request did raises false alarms, and is soon
ignored. And a latency figure can be made to look good just by choosing which requests to count.
These were settled by argument, not by measurement.

**A record, then a pure checker.** The clients write down what they sent and saw, and conclude
nothing. Checking as the run goes would need less memory, but could not be tested by handing it a bad
history, or run again on a failure with a better checker.

**Every proposal carries a tag** as its reason and its idempotency key. A request that got no answer
has no id, yet may be ordered. By the tag the checker finds it, and sees if a retry was ordered twice
or a 409 was ordered at all.

**What a lost disk may take.** The promise is that an update outlives its author *once another honest
node holds it*, and a client cannot see that moment. Excusing all that a wiped node wrote would leave
the promise untested; excusing nothing would blame the fleet for the last second's writes. So each
batch ends by setting a *beat* register to its own number. Just before a disk is lost, the lab reads
the beat at other nodes. All that came before it in the same stream must survive, and so must
whatever a connected node saved 30 s earlier.

**Who counts in the headline.** A proposal at a cut-off node is meant to wait, so counting it would
measure the length of the cut. But dropping whatever was slow would measure nothing. The rule looks
at where the node stood, by the lab's own list of faults: it counts if it was part of a supermajority
and had caught up. A node that is slow to catch up counts after 120 s regardless, and one that merely
*says* it is isolated counts all along. A proposal that never settles lasts to the end of the run.

One result surprised me. The worst times around a cut fall in the phase *before* it, because the
proposals in flight at that moment suffer most: at df0e8f5, with 480 real nodes, the worst was 7.3 s
for the first 68 s of the steady phase, and 12.1 s in its last seven. The phases were left as they
are, since a wait belongs to the time when someone began waiting.

**Several machines, no commands.** A daemon on each machine, taking orders to kill and cut, would be
one more protocol and a remote shell in all but name. Instead every machine derives the same plan from
the scenario and seed, and starts at an agreed time. The price is that the checker knows a fault's
time only to within 2 s, and judges nothing that falls in that margin.

**What it found first.** At 480 nodes, a rejoin that took the whole fleet out of `live` for 20 s, and
one node whose observed state still differed two minutes after the last write. Neither showed at 120. See [the baseline](baseline.md).

**What it cannot see.** A `kill -9` keeps the page cache, so a missing flush passes. A node that signs
twice is noticed only if the fleet convicts it. And it assumes equal weights.

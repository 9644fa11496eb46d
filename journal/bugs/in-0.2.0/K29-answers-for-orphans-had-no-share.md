# K29: answers for orphans had no share of their own

Found by the lab's scenario `two-thousand`: [the runs](../../design/beyond-one-machine.md).

**How it showed.** In a calm, answers to offers of orphans took over half of the uplink, and no node was live after 150 s.

**Cause.** Queues make latecomers, each latecomer can cost a total of 30 kB, and those make longer queues. Only the allowance for all answers held them back.

**Fix.** They have a tenth of the uplink, in even parts for each neighbour, so that liars can use up only their own.

**Test.** `answers_take_a_tenth_of_the_uplink_however_many_are_wanted`.

**Cost.** Where that share is used up, a fork that nothing cites takes longer to prove.

**Open.** The scenario needs 40 machines and has not been played again. The runs list three more limits at that size, so a fleet of 2,000 may well still fail.

# What if these members go dark

**The problem.** 150 platforms and then 10 vessels stall a fleet of 480, by one vote. An operator could find that out only by arithmetic, or by the stall.

| Option | |
|---|---|
| Work it out in each client, from `/v1/members` | The quorum's rule would be written three times. |
| Count only those named | It says "goes on" while the fleet is about to stop, since others are dark already. |
| Always count those out of reach | Next week's plan would turn on today's weather. |
| **Chosen:** one route that gives both | |

The room for liars is a count of members, taking the heaviest first, so it holds whoever they are. It is about going on: the third that bounds a wrong decision does not shrink as members go dark.
Paths are not modelled, so a member whose only carrier is named must be named too. None of these options was timed.

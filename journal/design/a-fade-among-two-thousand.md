# A fade among 2,000

## The questions

[2,000 nodes collapsed when a third of their links faded](two-thousand.md#the-fade), and did not recover. These questions were written before any machine was borrowed.

| Question | Why the development machine can't say | The least that can |
|---|---|---|
| Which changes break the feedback, and does `two-thousand` then survive its fade? | A simulated model of 480 shows the feedback, but slows down and does not collapse. 2,000 nodes need over 100 cores. | 40 machines of eight cores, and one for the clients |
| What do `steady`, `thousand` and `two-thousand` cost on the final code, and is it slower than 4959347a at 480 and 1,000? | It is shared, and has no room for over 120 nodes. | The same machines, in turn |
| Does `three-days-dark` keep its budget of traffic? Are memory and processor flat with age? | The first takes 110 GB of disk. The second needs an hour of quiet. | Ten of those machines; three of them |

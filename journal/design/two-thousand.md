# Two thousand

## The questions

[2,000 nodes collapsed in a calm](beyond-one-machine.md#2000-collapses-in-a-calm) before 0.2.0, and have not been run since.
[1,000 on one machine](where-the-time-goes.md#harder-runs) never became live. These questions were written before any machine was borrowed.

| Question | Why the development machine can't say | The least that can |
|---|---|---|
| What in a founding and in a calm grows with the roster? Why do 1,000 starved nodes never become live? | It is shared, and has no room for over 120 nodes. | One idle machine of 32 cores, for ten minutes |
| Do 2,000 nodes keep every promise, and at what p99, processor, memory and traffic beside 480 and 1,000? | 2,000 nodes need over 100 cores. | 40 machines of eight cores, and one for the clients |
| Do `three-days-dark`, `farms` and a busy key hold at 480? | The first takes 110 GB of disk and 28 minutes of the whole machine. | Ten machines of eight cores for each |

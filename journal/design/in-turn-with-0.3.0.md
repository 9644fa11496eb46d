# In turn with 0.3.0

**The question.** What do the first changes for speed gain together, in `scripts/bench 480`? [Where the time goes](where-the-time-goes.md) has the profiles, and each change has its own entry.

These are real processes: release builds of 4959347a and 5b3c5b91, three runs each in turn, on a machine of 32 cores (AMD EPYC) that ran nothing else. Every run was valid, and every promise that the lab tested held.

| | 0.3.0 | 5b3c5b91 |
|---|---|---|
| **p99 to final, s** | 14.47, 12.74, 15.39 | 7.31, 7.82, 9.47 |
| in the calm | 8.1, 6.5, 6.5 | 6.4, 6.3, 6.5 |
| as the cut begins | 9.2, 7.3, 10.4 | 9.7, 9.2, 9.6 |
| while apart | 5.3, 6.0, 6.1 | 4.8, 5.2, 4.9 |
| in the return | 16.3, 16.0, 18.3 | 7.2, 8.0, 10.2 |
| The last of 150 is live, s | 24.6, 31.4, 30.9 | 15.6, 15.9, 17.4 |
| p99 to save, s | 10.7, 7.1, 6.4 | 0.15, 0.20, 0.28 |
| p99 age of an update in the return, s | 45, 52, 52 | 14, 18, 28 |
| A node's cores: calm | 0.055, 0.055, 0.054 | 0.044, 0.044, 0.042 |
| apart | 0.048, 0.048, 0.050 | 0.033, 0.035, 0.029 |
| A node's packets a second: calm | 216, 229, 233 | 216, 215, 218 |
| apart | 202, 195, 197 | 157, 157, 157 |
| The whole machine's processor, s | 7,879, 7,354, 7,985 | 5,730, 5,924, 5,458 |
| The machine waited for its host, s | 242, 226, 644 | 73, 74, 375 |

The median p99 is 0.54 of 0.3.0's, where the goal is 0.5 and the limit is about 0.2. The host disturbed the third pair most, and disturbed 0.3.0's runs more than the others, which flatters the ratio.

## What stands in the way

- **The calm's p99 did not move.** The gain is all in the return. A calm node's voting thread still waits 160 to 180 ms of each second for a core.
- **The start of the cut is now the worst phase**, at over 9 s in all three runs. Nobody has traced that.
- **The calm gained less than the phase apart**: a fifth of the processor and no packets, against a third and a fifth. The calm is the first 75 s after the founding, and telemetry's two threads take 13 to 14 ms in it, against 6 to 8 apart.
  A third of the fleet is away then, which explains part of that. The asking for heads after a founding probably explains the rest.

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

## The second comparison

The same benchmark and method, with 5bd671ce, which adds the changes to the start of a cut, the checks in the lull, and telemetry's longer backlog. Every run was valid, and every promise that the lab tested held.

| | 0.3.0 | 5bd671ce |
|---|---|---|
| **p99 to final, s** | 14.73, 11.38, 10.75 | 6.66, 6.54, 6.54 |
| in the calm | 6.3, 6.4, 10.2 | 5.8, 6.1, 6.0 |
| as the cut begins | 10.3, 7.3, 10.2 | 5.9, 6.8, 6.2 |
| while apart | 5.6, 5.5, 5.6 | 4.6, 4.6, 4.7 |
| in the return | 16.6, 15.0, 12.3 | 7.3, 6.7, 6.6 |
| Half of the 150 are live, s | 14.2, 13.2, 12.6 | 8.8, 9.3, 8.9 |
| The last of the 150 is live, s | 30.3, 24.3, 19.4 | 12.8, 13.2, 11.7 |
| p99 to save, s | 5.2, 3.9, 1.7 | 0.10, 0.09, 0.10 |
| p99 age of an update, s | 39, 31, 23 | 6.4, 5.8, 6.5 |
| A node's cores: calm | 0.056, 0.052, 0.054 | 0.039, 0.039, 0.039 |
| apart | 0.046, 0.047, 0.044 | 0.030, 0.030, 0.031 |
| A node's packets a second in the calm | 232, 233, 232 | 205, 204, 204 |
| The whole machine's processor, s | 7,236, 7,057, 6,920 | 5,081, 5,099, 5,163 |
| The machine waited for its host, s | 80, 26, 19 | 5, 6, 7 |

The median p99 is 0.57 of 0.3.0's, so the goal of half is still missed. This host was quieter than the first, and 0.3.0 gained more from that: its median fell from 14.5 to 11.4 s.
The two comparisons ran on different hosts, so the fall from 7.8 to 6.5 s is not a measured gain of the changes between them.

No phase stands out any longer. In the calm the voting thread runs for 26 ms of each second and waits 155 ms for a core, and telemetry's two threads run for 9 ms. **The voting thread is no cheaper than it was, and is now two thirds of a node.**

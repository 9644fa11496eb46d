# Signs date the list of sessions

**The problem.** A reader believed a platform's list of sessions while it heard the platform and [no neighbour claimed more](../bugs/a-dead-bridges-value-was-good-after-a-cut.md). If the platform votes and its updates get nowhere,
a dead bridge's values stay good. The simulator shows it with no cut at all.

| Option | Verdict |
|---|---|
| A sign from every platform, all the time | The only one that holds if all neighbours lie. It takes 50 kbit/s of each node among 480. |
| Put each end of a session in the order | It holds against liars, but a flapping device would then load the order that lockouts wait in. |
| A digest of the list in each sign | Sign and list travel apart, so each change would turn all of a platform's values stale for a moment, and a missed sign would leave them so. |
| **The time of the list's writing in each sign, and signs while someone has yet to hear of a change** | Chosen, and the only one built. A reader believes no older list. |

A platform signs for 30 s from 10 s after each change, again when a member returns that was away for that, and every ten minutes besides. By count, that last is about 1 kbit/s for each node among 480.

**What is left.** Neighbours that all lie can drop the signs too. A reader that restarts within seconds is not seen to return, and waits up to ten minutes for a sign. If the platform's clock went back between
two lists, the older passes for the newer. Each matters only while the list itself can't get through.

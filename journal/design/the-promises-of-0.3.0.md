# The promises of 0.3.0

A model that wrote none of the fixes compared the manual with that of 0.2.0 (749c493a), to see whether a promise had been eased in the place of a fix. This is from reading.

## Where the manual promises less than it did

None of the five promises is weaker.

| In 0.2.0 | Now | Verdict |
|---|---|---|
| `log` has "refusals too". | It has the fleet's refusals, and not what a node turns away at once. | **The words changed, and the system did not** (week-15). Such a request is never signed. |
| `withdraw ID` works at any node. | At any that shows it as pending. A lock-off, a clear or a release can be withdrawn anywhere, by its turbine or crew. | **Partly mended, and partly eased** (boarding-20). |
| A grant after its expiry is marked `LATE`. | At its own node, and not after a lost disk. | It never was elsewhere. The rest is a known issue. |
| Recovery from a lost disk needs no operator. | Not for a member with a third of the weight. | `docs/safety.md` said so already. It had [become a limit](which-limits-are-limits.md), and is now a known issue with a test. |
| A node's own writes take effect in order. | On another machine they outrank only what had reached it. | The price of K4's fix: both values show, where one was lost in silence. |
| A removed member hears nothing, and a stranger gets no further than the handshake. | The first is given the rosters up to its removal, and the second the number of an epoch. | The price of passing changes of key over any path. |
| A liar takes eight times an author's room, and speaks only for its own turbines. | About ten times. It can retract one that left it within 30 days. | The prices of the fixes of K8 and moves-1. |
| Three planted bugs escape. | Eleven do. | Nine are new ones, which the stories of boarding don't find. |

## Where 0.2.0's documents contradicted each other

| Subject | Settled |
|---|---|
| Digests are equal exactly when states are, or 12 s late | Status waits for nothing, so it may trail. `docs/observed-state.md` now says so beside the promise. |
| Which reads answer after a start | Status, whoami and `stale=true`. Reads of observed state then wait too. A stale read still gives no permit. |
| All that a node writes is under `data/` | What must outlast a lost disk is beside it, and `docs/operating.md` lists that. |
| A repeat gives the same decision | It does, and a NOT isolated is also said again. Rules 7 refuse an old repeat of a lockout. Another id on a lost disk is in the known issues. |
| A signature serves once, or daily | Once, under rules 7 (K41). |
| NOT isolated is taken in every state | Mended for a change of key on a hung disk (K34). A node that can't start is a known issue. |
| A dead bridge's values are stale in a minute, or ten | In a minute (leads-16), unless all of a node's neighbours lie, which is a known issue. |
| A silent platform's turbine is `unknown` | Mended for a lost disk. The README now excepts one that is proved dead. |
| A node's own writes are in order | Where no signed fact orders them, both show in doubt (K4). |
| A key is replaced with no hand on the node | `new key` is run there, at any time before. The firewall is mended (K35). |
| Reads open after 30 s | They don't. The list of the check from outside was out of date. |
| No known fault calls a turbine safe | That sentence is gone, and the README lists those that do. |

## Where they promise less than was asked

| Asked | Now |
|---|---|
| An update survives once a second node holds it. | Mended: a node flushes what it shows. An alarm at a node with interests is a known issue. |
| The same updates give the same state. | They do. `delayed` and `stale` are the reader's remarks on it, by its own interests and clock. |
| Conflicting proposals are refused. | At once if the node knows of the rival, and otherwise by the order. Nothing crosses a cut. |
| The order in two minutes, a return of 150, and flat traffic | Known issues. |
| Any equivocator is proven. | Mended for decoys and old rounds (K48, K49). What is left is a limit or a known issue. |
| A fault never costs a right answer. | Plain reads and permits keep that. Status, the console and the bridges take up to 30 s to notice a cut, since no node can know of one sooner than it misses an answer. Late grants are a known issue. |
| An old disk catches up before it answers. | Its plain reads do. Telemetry and NOT isolated are taken at once, on purpose. A snapshot is a limit. |
| Saved data is never lost. | What only a lost disk held is, as the first promise allows. The rest are known issues. |
| No leader | A round waits a bounded time for three ranked listers, and any other will do. A flood of their links can stall it: that takes a secret coin to cure, and is in the threat model. |

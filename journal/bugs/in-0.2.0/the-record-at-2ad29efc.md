# The record at 2ad29efc

An independent tester of the last fixes to telemetry, history and stalls repeated [the check of the record](verdicts-on-each-promise-at-29d2cc09.md), in short. All runs were on real processes and a crowded machine.

| Run | Outcome |
|---|---|
| Record 501: `tests/record/load.py` over emulated satellite links, with wrong clocks. 8 nodes, 11 minutes of load, 58 faults, 44,052 calls | No data lost and nothing wrongly safe. Three checks complained: see below. |
| Nine stories of `tests/record/lives.py`: six with wrong clocks and repeats, three of those beside two nodes of 0.2.0, and three with new keys and interests | Held |
| Units of a `fleet/` key that two members write, in history and exports | Held, but at a reader on 0.2.0 |
| A backlog of 1,800 whose author and four other nodes of seven are killed as it drains, with and without nodes of 0.2.0 | All final once, within 37 s |
| Six starts of one to four nodes of four, with some or all of those clocks unset | A decision within 5 s |
| Restarts in a chain of six with three hosts that have interests | Decisions went on. plumb-6. A reader on 0.2.0 showed readings as good that were over a minute old. |
| Exports beside clocks that go back | plumb-1 to plumb-5 |

## The checker's complaints

The checker has not been changed, and none of these was played again.

| Check | What the record shows |
|---|---|
| A key finds its decision: 1 of 253 | A new machine answered 404 just as it became live. The API's description says that a 404 there proves nothing, but `docs/api.md` does not. |
| No doubt without a cause: 19 of 190,959 | The three that were looked at are of one key, just after its member's key and disk were replaced in one cut. That seems to be a retired key's late write, which is a listed cause. |
| The margin: 6 of 554 | The three that were looked at count as dead a member that had just run as a forker. |

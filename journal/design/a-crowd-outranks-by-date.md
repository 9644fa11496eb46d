# A crowd outranks by date

**The problem.** A write to a shared register named every value that it replaced, in a tombstone of some 17 bytes. A value is seen by all who write within a few seconds, and each of them named it.
So the cost grew with the square of the writers. [A rate limit](a-busy-register-lends-its-rate.md) held that to 400 tombstones a second, and answered 429 `busy_key`. A refusal took its whole batch, alarms included.

Tombstones give two things that dates don't. A write that had seen another wins whatever the clocks say. And a replaced value stays away if a member that never saw it deletes its replacement.

| Option | Verdict |
|---|---|
| Shorter tombstones, or one list for each push | By argument. Each writer still names each other writer's push, which is 76,000 a second at 480. |
| A value hides all that is dated before it, even once it is deleted | By argument. One clock that is a year fast would hide every later write of release 0.3.0, which knows nothing of that rule. |
| A Lamport stamp in place of the date | By argument. One fast clock turns every stamp into a count, and a dark vessel's later write then loses. |
| Leave the tombstones out, and have the last writer add them once the register is calm | By argument. A replaced value could meanwhile be shown as sure. |
| **Name only the values that are dated ahead, and doubt an earlier one that comes back to the top** | Chosen. It changes no value that any release shows. It only adds doubt. |

`view/crowds.rs` has the rule. The limit, its error and its three planted bugs are gone.

**A wrong guess.** We first called it a crowd when one write had over eight rivals. But a member that writes five times a second meets its rivals one or two at a time, and named them all:
20 such writers cost 39 bytes a write, where their own keys cost 11. The count now includes what the writer has named in the last 15 s.

## What it costs

Simulated, with the cadence of 480 members. These are the bytes that a node is pushed for each write.

| Writers | Writes a second, each | To one shared register | To their own keys |
|---|---|---|---|
| 8 | 5 | 19 | 11 |
| 20 | 5 | 16 | 11 |
| 60 | 1 | 36 | 31 |
| 60 | 5 | 16 | 11 |

The five bytes are the write's nonce.

`scenarios/busy-register.toml` ran on 36 real nodes, on a busy machine, once. Every promise that the lab tested held.

| Writes to the register, a second | Updates saved a second | kbit/s sent | p99 to final, s |
|---|---|---|---|
| 0 | 5,054 | 548 | 5.1 |
| 500 | 5,047 | 511 | 4.3 |
| 2,000 | 5,025 | 457 | 4.3 |

On 480 real nodes on ten machines, once, no batch was refused and 5,015 updates were saved a second. The p99 to final was 4.6 and 4.8 s, and an update's p99 age was 5.2 s. The hosts were disturbed, so the lab called those times invalid.

The lab's usual load has eight shared registers, each written six times a second. They are crowds too, so the processor's benchmark should gain. That was not measured by itself.

## What is left

- A wrong clock is still paid for in tombstones, and nothing limits those now. A slow writer names all that is dated ahead of it, and all name a fast writer's values. By arithmetic each such member adds at most 160 tombstones a second, or 22 kbit/s.
  A batch is dated no earlier than the fleet's time, which bounds most slow clocks.
- A register that has had a crowd keeps one value for each writer until it is deleted.
- Marks and a set's removals are still named one by one.
- Release 0.3.0 does not know the crowd mark, so a write names every rival [until the fleet is on rules 8](what-0.3.0-would-misread.md).

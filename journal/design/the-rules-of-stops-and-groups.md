# The rules of stop-work and group isolation

**The problem.** In a week of trial operations on 0.3.0, nobody could stop work for lightning: during an evacuation a technician hung a lock and got a fresh permit.
And one turbine of a string was released while a person was locked on another, which stayed "safe to board".

The code is `ledger/src/work/{stops,groups}.rs` and `node/src/node/presence.rs`. [Another entry](stops-and-groups-for-users.md) has the API, the command and the console.
The options below were compared by reading the code, and only the chosen ones were built.

## New kinds of decision, beside a release that can't decode them

Release 0.3.0 judges rules 7 beside this release, so the two must read every byte alike. A liar can put a new kind in an event, a withdrawal or a forward.

| Option | Why, or why not |
|---|---|
| Disguise each new kind as an old kind, as `lockout --crew` is a `Dispatch` | A stop would be a `Retraction` of a marked id. About 25 places match on `Retraction`, and each that was missed would treat a stop as NOT isolated, with no error from the compiler. |
| Write the new kinds as a `Withdraw` of unreadable bytes | Under rules 7 a resume would then have to lose its expiry, since expiries make the deadlines that voters count. |
| **Real variants, which do not exist under older rules** | One function, `Decision::is_known_to`. Under rules 7 such a proposal does not verify, opens from no enclosure, and its event is dropped, as 0.3.0 drops what it can't decode. |

A row's `groups` use a third tag of its last `bool`, so a row with no groups keeps its bytes and hashes. A `reference` is the start of the reason, as a motion's premise is its end.
So it needs no new field in `Request`, people sign it, and it works under any rules.

## A stop

- **It spreads as NOT isolated does.** `Decision::acts_while_pending` replaces the test for a retraction in the pool, the overdue hand-on, the voter's queue and a node's room for proposals.
  No message and no timer is new. Nodes already log others' pending proposals, so a pending stop outlives a restart.
- **It does not take a retraction's way in**, which sends a word even when the disk has failed. A node with a lost or failed disk refuses a stop plainly, and the supervisor uses another node.
- **It is granted only with a signature**, where any member's NOT isolated counts. One stop covers the fleet, so a captured node must not be able to make one up.
- **Stops stack.** If a second stop of an area were refused as a repeat, a resume of the first that was on its way would lift both.
- **It covers each turbine that has been in its group since its draft.** To read the register at each answer would let two controllers lift a stop by editing a row.
- **A refused stop shares the list of unheeded NOT isolated**, with its own room for each member.

The first version kept quiet about a stop that was refused as `repeated`. But an idempotency key may have served for any request, and the refusal spends the signature. It now alarms, unless a stop of that area stands.
The first version also compared spellings for each lockout and each turbine of a stop: about a million comparisons a read, for 750 turbines and 1,000 lockouts. It now looks the register's spelling up.

## A group

| Option | Why, or why not |
|---|---|
| One lockout with many turbines | Words, bars, watches, signs, bridges and permits all go by one lockout and one turbine. Each would have changed. |
| **One ordinary lockout for each part, and a tie** | All of those stay as they are. The tie is four checks. |
| Release all parts by one decision | A signer's sentences come from the signed bytes, and a release names one turbine. Commands already release many in one finality. So parts are released singly, and the first release ends "safe" for the rest. |
| Let a bar on one part merely hide "safe" on the others | One answer would then restore all, and a proving from before the cable was live would count again. So a NOT isolated bars every part, and each needs a new word. |

A standing lockout is not taken into a group, since its holder did not sign for that. The group is refused.

## A permit needs an entry

A permit is cut from the entry that last changed its lockout, and an entry holds one turbine's. A resume, or the last word of a string, makes *other* lockouts safe. Their entries hold no permit.

| Option | Why, or why not |
|---|---|
| Write permits whatever the stops and the other parts, and let the node hold them back | The record and offline proofs would say "may board" of a stopped turbine. |
| A leaf for each turbine under one entry | It changes the permit's code and every verifier, and a resume's entry would grow with the fleet. |
| **`RenewPermit`: the node asks for a new entry when a permit is wanted** | It costs that permit one more finality. It is granted only after a resume or another part's change, so a captured node can't freshen any permit at will. |

A string's permit names the proving that ends first, of any part.

## The oracle

Seeds from 1,000,000,000 of [the stories of boarding](an-oracle-for-boarding.md) add stops, resumes and strings. Lower seeds draw what they did, since many are pinned.

| Rule | |
|---|---|
| `Stopped` | No "safe" at a node that has saved or listed a stop, has it final, or could reach its node for a minute. That holds across restarts, until a controller's timely resume. No crew is sent under a final stop, and no stop is refused. |
| `String` | An answer of one part is judged as if given of each part. No part is released beside a crew, and each part has a word that names the last NOT isolated of any. |
| `NeverSafe` | The healing now lifts each stop too, and then demands "safe" with a permit at every node. |

The healing used to let a supervisor speak for *every* turbine once any NOT isolated was said, or any disk failed, anywhere in the story. It now asks that of each turbine:
only a NOT isolated of that turbine, a failed disk of its own platform, or the move of a shared bridge excuses its MQTT plant from making it safe alone.

The judge was wrong once. Two stops that are drafted in one millisecond have one signature, and the second is rightly refused as `signature_used`.

Eleven bugs were planted, and are at the end of `tests/planted/bugs.toml`. All figures are simulated.

| Bug | First story that failed, counted from 1,000,000,000 |
|---|---|
| A pending stop changes no answer; it counts only at its own node; a resume lifts every stop | 0; 0; 0 |
| A stop refuses no crew; a supervisor resumes; a stop of one part spares the others | 7; 9; 22 |
| No permit is renewed; a NOT isolated bars only its own part | 2; 2 |
| A permit outlasts another part's proving; a part is safe beside a silent part | 34; 37 |
| A part is released beside a crew | None of 300, since both foremen cleared their crews at once. The second foreman now waits 7.5 s, and story 2 fails. |

The search ran on four cores of a busy machine. No story failed, and each demanded that the healed fleet be safe again.

| Oracle | Seeds | Stories | Code |
|---|---|---|---|
| `boarding` | From 1,000,000,000 | 5,000 | Before the cures of the next section |
| `boarding` | From 2,000,000,000 | 1,400, and then 2,800 | Before those cures, and then a4cc08c1 |
| `swarm --isolations`, which draws no stops or strings | From 7,700,000 | 42 | 18 before those cures, and the rest a4cc08c1 |

That is 9,200 stories, where the goal was 50,000 of each oracle. A story of `boarding` took about a second of a thread here, and a seed of `--isolations` 20 to 30 s.

The stories hang no personal locks, so a crew stands for people there. Locks on parts, overrides and `extend` have only the ledger's own tests and the cases on real processes.

## What a second reader found on real processes

The oracle found none of these, since its rows never change their groups and it reads no sentences.

| Fault | Now |
|---|---|
| **Wrongly safe.** A group's stop waited in a cut while controllers moved a turbine out of the group. The stop became final, and that turbine was safe. I had seen this and had taken it for a limit. | A draft names the last departure from any group that its node knew, and the stop covers later ones. To compare dates would miss a draft by an old register. |
| **Wrongly safe.** Two live strings had one name, so `isolated --group` gave words for both. | The second is refused as `group_locked`. |
| A permit said "proved dead by sam" of a part that nobody had proved. | The prover's name is followed by the part that was proved. Every verifier shows that text, so none changed. |
| An override took a lock off another part, and that turbine's record did not show it. | The entry's scope lists such parts. |
| Groups `A1-1`, `A11` and `A101` could stand in one register, and two of them could never be locked out. | The register refuses a name that could mean two groups. |

## What is left

- A stop that a refounding leaves out is brought by a survivor that has its entry. If that entry lies in a gap of the survivor's archive, `refound` only tells the operator to stop work again.
- A left-out group comes back tied only if its first part is still locked out and all its turbines are free. Otherwise each part is held by itself.
- The ledger remembers 4,096 departures from groups. A stop that is pending through more than that does not cover the turbines that left first.

# One bar for each turbine

## The problem

Testers found seven ways in which the ledger granted a NOT isolated and later called the turbine safe with nobody having answered it. What a retraction left behind
lay in three maps and four fields of a lockout, written in five places. Each place kept what its author had in mind.

Two things bound the cure. Old proposals are judged again at each start, and must give the same ledger. And a new layout would need another stepping stone.

## The design

`lockouts/bars.rs` has one writer and one reader, over the two maps that were there. `lockouts/rules6.rs` keeps what they replace. `Edition` chooses, by the roster
that the head began with. The pinned stories of rules 6 hold unchanged.

| Question | Chosen | Not chosen |
|---|---|---|
| How is an unsigned retraction a person's? | An empty, undated consent. | A new decision, which 0.2.0 could not read. A dated one, since repeats would then never be alike. |
| What must the answer to an inherited bar name? | The new lockout's position. | The retraction's own, for which there is no room. |
| Is a plant's bar shown by later lockouts? | No, they only need a word. | A running turbine says `false` all day, so every lockout would begin in alarm. |
| What does a proving do? | It suspends the bar, or lifts it if there is no platform. | Never lifting, which would bar such a turbine for good. |
| Where does an ended key count? | Where its owner is at work. | Everywhere: a stolen phone would stop the fleet. |
| What of an id that the ledger has forgotten? | Its node says it again by name, from the archive. | Remembering ended lockouts, which takes room and still forgets. Barring every later lockout, so that one slip would end a trial. |
| Where does the alarm for a refusal live? | Each node reads the last 12 hours of its order. | In the ledger, for which there is no room. |

## What did not go as planned

- The first plan refused every unknown id in a trial fleet. But a mistyped id of a live lockout is barred today, with all the others, and would then not be. So it is refused only if nothing is live.
- The ledger can't tell an id that has ended from one that is yet to come. So a refused retraction is still remembered for its lockout, and a withdrawal that is too late still voids
  its signer's tries. Both refusals have an effect, and both effects only protect.
- Keeping every ended key looked like a change of layout. The map's keys are strings, so earlier keys go under one that is nobody's name.

## Limits

A node that caught up by a ledger raises `unheeded` only once it has fetched that part of the order. Any member can raise it, for 16 words at a time. It stops no work.

# People speak for a turbine

**The problem.** Only a turbine's platform could say whether it was isolated. In a week of trial operations, a report from the vessel was refused as
`not_platform` and a fresh permit was printed. And a turbine whose node was switched off with its string could not be boarded at all.

Nothing here was timed. The options were weighed by argument, and only the chosen ones were built.

## Who may say NOT isolated

| Option | Verdict |
|---|---|
| Any member, unsigned | The least code. But one captured node could then stop all boarding in the fleet, with alarms, until the stewards met. |
| **The platform, or any enrolled person's signature at any node** | Chosen. A captured node needs a person for each retraction. |

A signature has many ways to be refused, and none may apply here. So a retraction has its own check (`work/retracting.rs`): the first signature holds and is not
remembered as used. Its age is not asked, nor its page, nor the spelling of its name. A key that was revoked or replaced while the report waited in a cut still counts,
if it signed before it ended. The price is that a node can replay a report once the ledger has forgotten it, which takes a day.

A node on a lost disk has the founding register, and may not know the key. It signs the report anyway, and the order judges it. `--person` gives the name that it can't look up.

**A wrong first thought** was that the platform's next `true` could answer a person, as it answers the platform's own `false`. But a plant may answer each retraction by
itself, within a second, from the sensor that the person has just found to be wrong. So the answer needs a supervisor's signature. That was first kept on the lockout alone,
and a review found that a report made before the lockout was lost. It is now kept by turbine.

**A mistake that reading found.** "Whoever gave the last word may take it back" let a node that had once passed on a person's report retract that turbine unsigned. It now goes only for a `true`.

## Proving dead

| Option | Verdict |
|---|---|
| Two ordered decisions, so that each signs at a node of their own | Not built. It needs a half-signed state, and a second slot so that a renewal leaves no gap. Worth it if controllers can't reach the supervisor's node. |
| **One draft with two signatures**, like an override | Chosen. |
| One last word, the platform's or the people's | A platform that came back for a minute would wipe out a proving with a crew aboard. |
| **Both words side by side** | Chosen. A permit names the proving while that is in force, so it never rests on a silent platform. |

It names the last retraction by position, as a platform's word does, and the client must give that. Had the node filled it in, a supervisor could override a report
that came between the proving and the signing without having seen it.

## Strays

A lock is always taken. Whether it is a stray is worked out at the read, from the register's crews. The first version forbade a change of crew with a lock on, so that nothing could shift under a permit.
Two existing tests did just that, and it is also how controllers settle the alarm for a borrowed technician. So the ban went: one who is moved out becomes a stray. A relieved crew would have been
an alarm at every change of shift, so it has an hour. And a register that leaves the `crew` column empty, as the outside check's does, made a
stray of everyone. So a crew with no people listed is taken to be whoever is of no other.

## Old bytes

A permit, a word and a change of the register each needed another field, and all are signed or hashed. New variants would have left two of each kind in every `match`, and one
of them forgotten. But each ended in a `bool` or an `Option`, whose tag is 0 or 1. A tag of 2 now brings the rest (`grown.rs`), and the Rust types have one form.

## Passkeys at a console

The signing page has [its own entry](a-page-that-signs-what-it-shows.md). The ledger refuses an origin under the consoles' domain, since a node's wildcard certificate would cover it. That
makes every older passkey useless there, so locks that were on at the upgrade could not have come off. The conversion lists the grants that were live, and an older passkey can still end those.

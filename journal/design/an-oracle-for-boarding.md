# An oracle for "safe to board"

**The problem.** Testers found some sixty ways to a wrong "safe" in 0.2.0, and the simulator none of them. `isolations.rs` has no register, people, provings or
releases, and a perfect bridge of its own.

**The design.** `sim/src/boarding` plays drawn stories on the real node and `crates/bridging`. Its judge sees only what was said, who could hear it, and each request's verdict.
[The manual](../../docs/contributing/simulator.md#stories-of-boarding) says how to run it. `isolations.rs` stays, since only that has liars, wrong clocks and large fleets.

| Rule | |
|---|---|
| `Denied` | A NOT isolated that was not plainly refused makes every node that it can reach say unsafe within a minute. That lasts until someone entitled has knowingly answered it. |
| `Running` | No proving counts while its plant keeps saying `false`. |
| `NoWord` | A row that asks for a word, or has moved, has had one that was granted. |
| `Silent` | With no proving, platform, bridge, broker and plant were each heard within the minute. A later word by hand stands for the last three. |
| `Gap` | With no proving, each lost connection or disk was followed by a fresh `true`, or by a granted word by hand. |
| `Permit` | What is safe has a permit, which claims no more than was said. |
| `NeverSafe` | Once all is mended, one word makes every node say safe. An MQTT plant's is enough, unless someone else said NOT isolated or a disk failed. |

## Choices

- **A story is a list of acts, drawn before it is played**, so it can be shrunk and pinned.
- **Most fleets are a platform or two and one host that decides alone**, with ticks of 250 ms. A story still costs about 0.3 s of a loaded core. Signatures are a twelfth of that and
  the rest is flat, so a stand-in for Ed25519 was not worth having. 100,000 stories would take eight core-hours, and have not been run.
- **The judge was wrong three times.** It expected a claim to spread from a platform that had always been cut off. It held a node to a `false` from a bridge that was shut out, and
  that a word by hand had retired. And it expected a plant alone to answer for a new machine's disk.

## What it found

[A forgotten claim](../bugs/in-0.2.0/oracle-1-a-trial-fleet-forgets-a-claim.md), and [three doubts that a word did not end](../bugs/in-0.2.0/oracle-2-a-word-leaves-a-doubt.md).
On the code of 438eebfb, 4,993 of seeds 5,000 to 9,999 held. Four failed by those bugs, and three by the judge's mistakes. All figures are simulated.

## Its power

Thirty cures were undone, one at a time, by the entries at the end of `tests/planted/bugs.toml`. Each imitates its bug in the new code. The drawing was written with these bugs in mind, and not changed afterwards.

| | Bugs, with the first seed that failed |
|---|---|
| Found: safe with no evidence | boarding-4a (44), 8 (146), 13a (713), 18 (24); connectors-4 (11), 5 (993); field-7 (654); leads-2 (52); record-2 (11); week-23 (354) |
| Found: NOT isolated | boarding-1 (8), 9b (1622), 10 (8), 13b (282), 15 (8), 16 (105), 22 (2); connectors-3 (28); field-3 (45), 8 (60) |
| Failed a story, but not by its harm | connectors-6 |
| Missed, in 800 to 3,200 stories | boarding-2, 3, 7, 9a; connectors-1; leads-1, 3; operator-4; record-3 |

The misses were not traced. Most need three or four acts in one order, which the drawing seldom gives: a word is refused after its signing mostly in a cut, and its bridge must be dead too.
So a clean search of a few thousand is weak evidence against such faults.

## Chains, guests and three more misjudgements

Three of 7,500 further seeds failed. Each was traced, and in each the node was right.

| Seed | What happened | Now |
|---|---|---|
| 101903 | The healing's one word came 5.5 s after a bridge had moved away, while its last report still counted. So the word rested on it. | The healing waits out the ten seconds. |
| 101952 | With no register, the word was given at a member other than the one whose word stood, which rules 7 refuse. | It is given at that one. |
| 102217 | `Running` fired beside an ended proving, though the turbine was safe by an operator's word from after the plant's last `false`. | Such a word ends the run. |

The oracle missed [reach-1 and reach-3](signs-reach-every-node.md), since all its fleets were linked all to all. Now one story in eight has a chain or a guest, and one in sixteen
puts its acts within one outage, which boarding-7, 9a and connectors-1 seem to need. That replaced 38 of the first 200 stories, but none of the seeds in the table of its power.
**The undone cures have not been played against the new drawing**, so that table stands as it was. Nor has a long search been run on it.

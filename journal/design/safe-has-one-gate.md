# Safe has one gate

## The problem

0.3.0 had four ways to "safe to board": a proving, a word, a row that needed no word, and a fleet with no register. The last two made
*silence* mean safe, so each needed machinery to notice who ought to have spoken: `plants` in the configuration, lasting links for every
bridge, and claims in the signs of life. Five entries under "Wrongly safe" were ways past that machinery, and each had a test that failed on
real processes or in the ledger:

| Entry | Why it was safe |
|---|---|
| A plant whose bridge never reached the node | Nothing knew that there was a plant. |
| With no register, a claim that no other node had heard | The same, at the reader. |
| With no register, a slip in `plants` | Nothing could check the name. |
| On rules 6, a plant overruled a person, and an unknown key's NOT isolated was refused | The node believed a ledger with known faults. |

One more was new. A word by hand counted beside a bridge that had lost its broker, through a minute of the plant's `false`.

## The options

| Option | Outcome |
|---|---|
| Make `plants = ["*"]` the default | Not built. It mends the first entry alone, and keeps all the machinery. |
| Set every row to need a word, and change no code | Tried on real processes before this work: 3 of 7 cases stayed broken, since a word by hand outlived a deaf bridge. |
| One gate: a register, rules 8, and a proving or a word whose every reporting bridge is listening | Chosen. |

`Node::isolation` is the gate. A watch now holds only the bridges that have reported a turbine, and the word's link to each.
So the first disk needs no special watches, a moved row needs no care, and a trial fleet signs nothing for its turbines.

## Choices within it

- **A quiet plant is not a deaf bridge.** The first draft dropped `Link::Quiet` too, so that no word by hand counted beside a plant that had gone quiet.
  That was a wrong guess. Isolating a turbine often switches off its controller, and a bridge that keeps its connection would still hear the next `false`.
  Only a report with no connection voids a word.
- **The reason is a new field, and no new value of `why`.** A bridge of 0.3.0 reads `why` as a closed list. One unknown value would have cost it the whole
  answer, and SCADA every turbine's `free`, from a node's upgrade until rules 8. So `why` is `no_word`, and `fleet_lacks` says the rest.
- **`plant_heard` takes no new bytes.** The order shows that a word was given by hand, but only the platform knows whether a plant bears it out. So its sign
  has a second line for such a lockout, under a tag that older nodes pass over. Signs already had room for two lines a lockout. A missing line reads as "no plant is heard".
- **The log keeps its layout.** The variants that only old logs hold stay in their places. A deaf link counts as broken.
- **A platform goes on signing under older rules.** Nodes of 0.3.0 read those signs during an upgrade, and a sign of `Retracting` is what ends a proving there.
- **Under older rules a crew raises `isolation_unknown`**, since people may have boarded before their node was upgraded. A trial fleet raises no such alarm, because it never said safe.

## Two turbines that stayed unknown

A simulated story left a turbine unknown though its plant spoke, after another turbine's bridge had moved away. That bridge was for all of its platform's
turbines, as every MQTT bridge now is, so the second turbine's word rested on it too. A bridge that has moved and a bridge that has died look the same to the node, and the dead one could
be holding a `false`. So the answer was right and the oracle was wrong: it now demands safe after one word by hand, and the answer's `detail` says to give that.

In a second story a supervisor's word did nothing after a restored disk. The plant's word had been signed while the supervisor's was pending, so its watch was
a copy that still had the lost disk in it. Both words were granted, and the plant's watch replaced the supervisor's. A retired bridge could come back in the same way.
Now a granted word also clears what it has answered from the turbine's pending watches.

## How it was checked

All of this is simulated. Both oracles of boarding hold on their pinned seeds, and the oracle of stories held on 400 fresh seeds from 7,000,000, with 183,617 safe answers.
The goal of 50,000 fresh stories has not been played, nor have the planted bugs that were written for the gate. The other oracle has had no fresh seeds.

The gate made many tests vacuous without failing them: a case that asks "is it unsafe after the fault?" holds for ever once no word is given. So the cases' rig gives the word
by hand, and fails a case whose word is refused for any reason but a bar. Cases in trial fleets ask for `not_isolated` in place of "not safe".

## What it costs

- Each lockout of a turbine with no plant takes one more command, and a turbine with no platform takes a proving.
- The fleets of `sim/tests/isolation.rs` now have a register and check passkeys. Each of its two tests took 12 to 16 minutes of processor on a crowded machine.
- A trial fleet can't show a permit.
- Nobody boards between a node's upgrade and rules 8.

## What it can't do

These two histories give a node the same inputs: a turbine has no plant, and its operator gives the word; or it has a running plant whose bridge never
reached the node, and its operator gives the word by mistake. The node says safe in both, and says that no plant is heard.

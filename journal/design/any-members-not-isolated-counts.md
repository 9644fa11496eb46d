# Any member's NOT isolated counts, and it goes by name

## The problem

Rules 7 granted an unsigned NOT isolated only from the turbine's platform, so that a captured node could not stop the fleet's work. A node that was behind
could not tell whether a word would count. It saved the word, and the order refused it later, while the turbine stayed safe to board. Tests showed four ways:

- An operator named a turbine that had been added during the node's cut. There was then a permit beside the alarm `unheeded` (real processes, 3 of 3 runs).
- A passkey signed on a page that a freshly installed node had wrong.
- A turbine had left the platform over 30 days before.
- The signer's key had ended over 30 days before, or its owner was not at work on that turbine.

A NOT isolated by an id added two wrong answers. An unknown id barred every turbine of its node, and a refused id barred a later lockout all the same.
Each earlier fix had added an exception: 30 days for moves, 30 days for keys, a list of who works where, an unsigned copy sent ahead, a button to sign as well,
and voters that held an early id back for 20 s.

## The options

| Option | Result |
|---|---|
| Drop only the two limits of 30 days. | The first two ways remain. An honest unsigned word from a node that was behind has the same bytes as a liar's. |
| Grant up to some count of other platforms' turbines from each member. | The word past the count is lost, and a liar with a third of the nodes stops work anyway. |
| **Grant every word that names a turbine, and name a member that bars many.** | Chosen. No honest word is refused for who brought it. |

## The rule, under rules 8

- The order bars every turbine that the name could mean. A signature only says who spoke.
- A bar from any member but the platform counts as a person's. Otherwise the platform's plant would lift it within seconds.
- A node turns an id into a name, or refuses with nothing signed. The refused id still ends that platform's own words, since it could mean any of its turbines.
- The ledger lists who has barred whose turbines with no enrolled key. Over 16 standing bars of one member raise `mass_bar`. An ended key names its owner, but counts
  as no signature here, since a thief may hold it and may choose the date.

## What the first design missed

**Shared brokers.** A bridge posts every `false` that it hears, and lets its node refuse those of other platforms. A node that was not live signed them anyway, in case its
register was old, and the order refused them. With every word granted, one short cut would have barred all of a neighbour's running turbines, each to be answered by a supervisor.
To refuse those words outright would lose the word of a turbine that had moved to this platform in the cut. So the node keeps them unsigned, and looks again once it is live.
That memory does not outlast a restart. The answer is `sent_unsaved`, which already tells a client to repeat its word.

**A plant that still speaks to its old platform.** If live nodes refused every other platform's turbine, that plant's `false` would be dropped where rules 7 granted it.
So the list of moves is still kept, and a node signs such a word for 30 days. That bar first counted as a person's. On a shared broker, a properly moved turbine then needed a supervisor
for every word of a month, and the drawn story of seed 157 was never safe by its plant. It now counts as the plant's own. A turbine with no platform is a stranger nowhere.
Neither is a turbine that one of the node's bridges reports by name: a bridge that was pointed at the wrong node had its `false` refused, while a word by hand stayed safe.

## `unheeded` moved into the ledger

The order still refuses a word that names no row, or whose node has been removed. Each node used to find those by reading the last twelve hours of its archive,
through gaps and settings of the time, in 350 lines. The ledger now keeps the last 16 of each member's people and of its plants.
A node that jumps to a checkpoint has them at once. The cost is that an upgraded node raises no `unheeded` until rules 8, and it calls nothing safe until then.

## What it costs

A captured node can bar every turbine until the stewards remove it, and a supervisor must then sign a word for each. It frees nothing, like an emergency stop.
A liar that keeps to 16 standing bars raises no `mass_bar`, though each bar shows its name. Scripts must name turbines.
A node on a lost disk can't trust its register at all, so it signs every plant's word. On a shared broker it bars its neighbours' running turbines once.
The old rule stays in `ledger/src/work/rules7.rs`, since every start judges old proposals again.

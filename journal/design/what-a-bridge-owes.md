# What a bridge owes

Testers found fifteen ways in which a bridge lost a plant's `false` or believed a dead plant's `true`. The logic had 19 fields for each turbine, its own threads and real clocks, so no simulation had ever run it. It is now the pure crate `bridging`. Its rule is that a `false` is owed, and a `true` needs evidence.

The options below were argued. Only the chosen ones were built.

## Where an endless `false` is dropped

A running turbine says `false` every ten seconds for ever, and the order can't take them all.

| Option | Why not |
|---|---|
| By the bridge's last view, as before | The view may lack a proving: connectors-1. |
| In the node | It would have to flush each repeat before the bridge could acknowledge it, or hold it unsaved. And the node's one way in would then drop words, which is what it must never do. |
| A plain read for each repeat | Each asks for a proof, which hurries an idle fleet. 420 platforms would keep it busy for ever. |
| **In the bridge, by the proof that the node has anyway** | Chosen. The bridge's view now has the age of that proof, and the turbines that are retracted. A repeat waits in a file until a later proof shows the bar, or for 40 s. |

The bridge asks for a proof only when a `true` waits behind a repeat, or when its file can't be written. The first costs about one finality before "safe". To let that `true` cancel the repeat is wrong: a proving that the bridge has not seen would outlive the `false`.

A running turbine keeps its note, so repeats cost no writes. The price is that a bridge that is killed and comes back retracts that turbine once, though people may have proved it dead meanwhile.

We had thought that a repeat under a standing bar changes nothing. But it would void a proving that is on its way. So the last repeat is ordered once the plant falls silent.

## When to acknowledge

Withholding until the node has saved it lets one turbine's `false` fill the broker's window, and hide another's. The old cure was a limit of 2 s, which lost words (connectors-6). Now a flushed note will do, and so will a node that says that it holds the word unsaved, or refuses it. If the node is silent and the note can't be written, the word stays with the broker.

## Whether a `true` is from a living plant

Documented plants send no time, and must go on working. A probe dates a message only from the bridge's own broker.

| Option | Why not |
|---|---|
| The plant echoes a nonce | Sound, but every plant would have to change. |
| Always wait for a second word | It delays each isolation by a period, and a retained word on a link that flaps comes twice. |
| **A beat, or a new name** | Chosen. A word counts if it follows another by 2 to 20 s, and none that is retained has a part in that. A lockout's id or a retraction's position is a nonce too, while it is new. |

A plant that says `false` until it is isolated keeps its beat, and loses no time.

**What this can't tell.** A backlog that a second broker delivers a few words at a time, 2 to 20 s apart, is the same bytes at the same times as a living plant. So is a retained word on a link that flaps that fast, in MQTT 3.1.1, which clears the flag. A `timestamp` in the word closes both, and is checked if it is there.

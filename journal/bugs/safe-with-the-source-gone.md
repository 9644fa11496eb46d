# Safe, with the source gone

Isolation's three states and the values' sessions were attacked on real processes by someone who wrote neither. Each find
has a case in `tests/cases/hazards.py`, which broke before its mend. In all but the last two, a live node said safe to board and gave a permit.

| What happened | Why | The mend |
|---|---|---|
| A word by hand outlived the OPC UA bridge that heard its plant, and a turbine that needs no word outlived one of its two bridges. | A word was tied to one connection, and an MQTT bridge reports one for every turbine of its platform, whether or not the plant ever speaks there. | A word rests on the bridge through which its plant confirms it, and until one does, on all. |
| A platform rebooted, its bridge did not come back, and the plant kept saying NOT isolated. The next lockout was `not_needed`. | Who had listened was known only in memory. | It is kept with the ties. |
| A turbine that needs no word was `unknown`, since its plant was dead. A restart of the bridge cleared that. | With no tie yet, any new connection was taken. | A gap is recorded as a tie to nothing. |
| A machine was lost with a pending NOT isolated, and a new one took its name by `rotate`. | Its disk was unused, and so not suspect. | Ties are always saved, and a successor with none has lost them. |
| A platform lost both its databases beside a dead bridge. | No ties read as no doubts. | The same, for a log that has entries. A refounding carries the ties over. |
| A person said NOT isolated before the lockout, and the plant's `true` overruled them. | Only a live lockout knew who had said it. | The ledger keeps the person for the turbine's later lockouts. |
| A platform with a full disk showed its dead bridge's values as good. Other nodes did not. | Its signs said that its list was outdated, and it does not read its own signs. | It leaves itself out too. |
| A reader that had been down showed a dead bridge's values as good, with `stale=true`, until it had caught up: 0.2 s on loopback. | It heard the platform before it had its latest list. | Until then it believes only its own list. |

A node that learns only from the fleet that its disk is old now doubts its words too. That was found by reading, and has no
case: every copy that we could put back was noticed at the start.

**The price.** A bridge that is renamed or retired is missed across restarts, so a turbine that needs no word is `unknown` until its
operator gives the word once.

## lost-false

A plant said `false` once, with no lockout live, and its broker lost that. The next lockout of a turbine that needs no word was safe.
Nothing tells such a gap from a harmless one, so no cure can spare a turbine whose plant never speaks. The node now keeps, for each turbine
and bridge, the connection of its last word, or else its first. A lockout that finds any other is `unknown` until one word is given, and
nothing is retracted. The price is 0.1.0's: after each restart of a bridge or a broker, a silent turbine that the bridge lists needs one word.
The case is `bridges.first_false_lost_before_the_lockout`.

## What held

Each was played once, on a loaded machine, and was not kept.

- A platform that is only deaf, or only mute, while its plant says `false`.
- A reader that is paused through a retraction, and is asked with `stale=true` as it wakes.
- A broker that hangs for a minute with 300 trues in a socket, and a bridge that is paused with some in its own.
- A broker that forbids `tidewatch-probe/`: the word is taken, does not flap, and falls with the plant.
- A `false` that was queued before a proving ends it.
- An old copy of the data put back over a pending retraction, and a reader whose own disk is full.
- A superseded word by hand clears no `unknown`, in a cut or not. A turbine with a live lockout can't be moved to another platform.
- Mapped and Sparkplug values turn stale in a stall, at a reader that is cut off, and after a lost or restored disk beside a dead bridge.
- The MQTT bridge of 0.1.0 against this node: its word is taken, and falls when it dies.
- No lasting `unknown` after a new key on the same machine, or after a restart beside a living bridge with a lockout made meanwhile.

## Seen, and left

A proving answers a person's NOT isolated, as any supervisor's word does. So the plant's own `true` is then taken again, and
stands after the proving has lapsed, with no alarm, though it may come from the sensor that the person found wrong. The guide now says so.

A reader that is back from a cut also hears a platform before it has its latest list, so by the code a value may be good for as long as that
takes to fetch. That was not played. Nor were followers or wrong clocks.

# A plant says an exact `true`, or it has said `false`

## The problem

Release 0.3.0 had nine known ways to lose an MQTT plant's `false` or to believe a dead plant, and a study of its caveats found two more. Each was shown by a case on real processes or by a test of `bridging`. They came from three tolerances.

| Tolerance | What it let through |
|---|---|
| A payload was searched for a `false`, and was silence if none was found. | Base64 in lines, hex with spaces, escaped quotes. Each round of testing found more encodings. |
| The bridge's settings said which turbines it heard, and other topics were dropped. | A slip in `--turbine`, a misspelt topic, a former prefix, and a longer topic that came before the node's first answer. |
| An undated `true` counted if it kept the plant's pace. | A backlog that came at that pace. |

A fourth fault was in the report: after a will the bridge reported no connection, so the node could not tell a quiet plant from a lost broker.

## The decision

The default is now the other way round. A message is a `false` unless it is an exact `true` or an exact silence. A `false` that names no row is for all of the platform's turbines. A `true` is as old as its own `timestamp`. A will starts a new connection whose plant is quiet.

That deleted the search through encodings, the beat, the pace, the dating by what a word names, and the separate state for undated words. A plant's first dated `true` now counts at once, where it used to wait for the second.

## Options

Only the chosen options were built. The others were argued.

| Question | Option | Why, or why not |
|---|---|---|
| A garbled message | Silence | Silence ends no proving, so a garbled `false` would be lost. |
| | **A `false`** | It costs one retraction, which the plant answers. |
| A bad quality | A `false` | A gateway repeats it for a controller that is switched off, so no proving could ever count. |
| | **Silence** | Only in strict JSON that has neither field twice. |
| An undated or old `true` | A `false` | A plant of 0.3.0 would bar its turbine even against people, and each backlog would retract. |
| | **Silence** | A word by hand counts beside such messages, and ends 30 s after the last. |
| A slip in the settings | Refuse to start | The bridge would carry no `false`, and nobody would miss it. |
| | **Ignore the settings** | `--turbine` only chooses state topics, and says that a plant exists. |
| A former prefix | Keep its subscription | If it was the prefix of readings, it retracts for ever. |
| | Leave it once its queue is drained | If the new prefix is the slip, the plant's later `false` is lost. |
| | **Leave it at the first message that is no plant's word** | That message still retracts. |

## What we got wrong on the way

- A `false` at another topic first lapsed after 30 s, so that one stray message could not bar a turbine with no plant for good. But a plant that publishes only on change then lost its last word to a word by hand. No case waited long enough to show that: we saw it by reading. Such a `false` now stands until it is cleared.
- If a `true` at the turbine's own topic overruled that `false` at once, a plant that answers each retraction would be safe between the other topic's repeats. So the `true` waits until the repeats have stopped for 30 s.
- A stray `false` must not mark every turbine as having a plant. A second bridge would then report those plants as quiet for ever, and the first bridge's words would never count.
- A date alone does not stop a second broker's copy of a retained `true` from undoing the will that followed it. A `true` must also be later than the last that counted.
- A tester then found three more ways to a permit, on real processes. The bridge kept a renamed turbine's former name, so a `false` under it was taken for that turbine's and refused. It now asks the register. And a lost broker made the bridge forget a standing `false`, so a word by hand, or a `true` beside another topic's `false`, counted until the next repeat. To retract again at each reconnection would end a proving that was made meanwhile, so the turbine instead has no connection until the plant has had 20 s to repeat itself. A bridge that restarts still knows nothing until that repeat.
- The probes looked needless beside dates. They stay, because a recent `true` in the bridge's own queue may have a `false` behind it.

## What it costs

A plant must date its `true`, by a clock that is less than about 20 s slow. A will with text in it retracts. A retired turbine that talks on a shared broker bars its neighbours. Every bridge of a platform reports all of its turbines, so each word rests on all of those bridges, and each broker can speak for each turbine.

## A turbine that has moved

Its plant may still say `false` at the former platform, while someone gives the word by hand at the new platform. The former platform's bridge waited for the plant's next repeat, so the word was safe for about 5 s. That bridge now retracts as soon as it sees the word, if the order granted its last retraction. This only shortens the moment to the time that a retraction takes to become final. The new platform never hears that plant, and only the row's platform can speak against a word in its signs, so the known issue stays.

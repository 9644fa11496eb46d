# One link model, with weather

**The problem.** The simulator and the lab each had a link model, and in both a link kept the rate that its
node had been told. The simulator could thin a link only by restarting the node with the new rate. So nothing
had ever tested a node that was wrong about its link, and the first such test, on 480 real processes, took the
p99 to final from 4.3 s to 174 s.

**What we chose.** One `Modem` in `crates/weather`, which holds no packets and reads no clock. It is told a
packet's size and the time, and says when the packet is through or that it is lost. The simulator owns one for
each host, and the lab's emulator one behind a lock for each station.

| Question | Chosen | The other way, and why not |
|---|---|---|
| How deep is a buffer in a fade? | A time, so it shrinks with the rate. `buffer_ms` makes it deep on purpose. | A number of bytes is truer of many modems: 600 ms at 2 Mbit/s is 2.4 s at 500 kbit/s. But every fade would then be two troubles at once, and a result could not say which had hurt. `shared-beam` has the deep ones. |
| What is a burst? | Gilbert's two states, set by the share lost and the mean length. | The lab had a chance of starting a fixed run, from which the share had to be worked out. Both count packets and not time, so a burst lasts longer on a quiet link. |
| Competing TCP | One modelled window in the same queue, which grows until the queue overflows. | Real flows would work only in the lab, and 480 of them would take the cores that the nodes need. The model has no timeouts and ignores random loss, so it is at least as pushy as real TCP. |
| Handovers | Every 15 s: dark for up to 200 ms, then another rate and delay. | The period is Starlink's. The other numbers are guesses, since we have no traces. |

We built only these, and did not measure the alternatives.

**Did it show the fault?** Yes, at once and on a small fleet. On c112cc1, which still spends the rate that it is
told, 30 simulated nodes under full load, with a third of the links faded to 200-400 kbit/s and 3% burst loss for 20 s (one run):

| | p99 to final | kbit/s offered to a downlink, mean |
|---|---|---|
| Calm | 4.1 s | 486 to 555 |
| Faded, at the faded nodes | 18.4 s | 906 |

A link that could take a fifth as much was offered nearly twice as much. The simulator used to count only what
got through a queue, which hides exactly this, so its figures are now of what is offered.

**What it leaves out.** Fades are steps, where rain comes and goes over minutes. Links fade independently or by
group, with no map of a storm. What is queued when a rate changes still leaves at the old rate.

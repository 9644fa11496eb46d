# One lost push stalled a lifeline

All figures are simulated. This follows [observed-33](observed-33-a-minute-on-one-disk.md).

**How it showed.** CI found it, once rules 9 and other changes of traffic had redrawn the stories. Seed 12 of `a_saved_update_reaches_a_second_disk_in_half_a_minute_though_decisions_fill_the_link` took 35 s, against a limit of 30.

**Cause.** A faded node sends its own updates to two neighbours as *lifelines*. Each push goes as a datagram and on a stream, and follows on from the last.
In traces of seeds 1 and 12, both neighbours missed a datagram, and its copy waited on the stream for over 20 s. Most later pushes came within two seconds, but were refused for the gap before them.
The neighbour had no quick way to say so, since its subscriptions wait among telemetry.

**Fix.** A node that finds a gap before an author's own push tells it where it stands, on the decisions' lane. A lifeline then goes back there, once for each gap, and at its usual pace. No other push goes back.

| The longest time on one disk | The story's seeds, 1 to 12 | Fresh seeds, 13 to 36 |
|---|---|---|
| Before | 26 17 16 16 16 15 11 14 19 15 20 35 | 25 s at worst |
| After | 22 17 16 20 15 15 11 14 19 15 20 16 | 22 s at worst |

So it cuts off the rare long waits, and hardly moves the mean. We also tried cutting pushes into datagrams and letting the two lifelines take turns. That gave 20 and 20 s on seeds 1 and 12, which was no clear gain, so we left it out.

**Tests.** The story, unchanged, and `only_a_lifeline_goes_back_and_only_once_for_each_gap`.

**Limits.** Lifelines still begin 10 to 14 s into a fade, and a first push that is too long for a datagram can take ten more. A node of 0.4.0 neither sends the new message nor heeds it.

**Cost.** One short message for each refused push. What is sent again comes out of the lifeline's share of the uplink.

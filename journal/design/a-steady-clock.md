# Voters follow no step of their clocks

**The problem** (witness-4). A fleet shares its source of time, and agreed time never falls. On real processes, fifteen seconds of clocks a year fast stopped every lock-off for good.
Four minutes fast, they got a release granted that had waited 242 s.

**The design.** Once a node has been current it signs its uptime, counted from then. It slews towards its wall clock by one part in a thousand, and follows a step only towards the fleet's time.
A node that joins a running fleet is current before it signs, so it takes the fleet's time if its own is far off. Only a cold start goes by wall clocks, and [the stewards can set that right](setting-the-time.md).
Since no voter signs a time far below the agreed one, agreed time does not stand still even then, and deadlines hold.

These were reasoned about and not built.

| Option | Why not |
|---|---|
| Bound only forward steps | A step back stops agreed time just as well, and its repair is a forward step. |
| Sign the later of the wall clock and the fleet's reading | A liar can put agreed time 5 s ahead of an honest clock in each round. Honest clocks would follow, without end. So the fleet pulls only from 25 s away. |
| Follow any step that lands near the fleet's time | Steps of 20 s would be followed by all, and stretch a deadline by as much. |
| Slew by one part in a hundred | A day of wrong clocks would move the fleet 14 minutes. |
| Keep the count across a restart, by the boot clock | It fails on a reboot, and a running fleet is a better witness. |
| Tell whose clock is wrong from this node alone | A fleet that started fast looks just like one slow clock. So summaries carry a byte for it, which only words the alarm. |

**Results.** Simulated, on four nodes: steps of every clock by 40 s, 4 minutes and a year, either way, leave a release expiring after 130 s in a cut and granted after 60 s, both during the step and after it.
Time also stays true if each node is restarted and suspended in turn meanwhile, or through a stall of ten minutes. The two stories above hold on real processes (`tests/cases/clocks.py`).

**Costs.**

- A true step of the whole fleet, as after every virtual machine was frozen, is not followed either. Deadlines do not count the freeze. The alarm says so, and the stewards set the time.
- A cold start on clocks that are behind the ledger adds two minutes, since it can't tell how long it was down. A pending dispatch with a longer life can still be granted.
- A node that takes the fleet's time is behind by a round or two until its own clock is right.

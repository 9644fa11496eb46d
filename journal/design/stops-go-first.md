# Stops go first

**The problem.** After a split, [a NOT isolated report waited behind every other node's backlog](../bugs/in-0.4.0/a-not-isolated-behind-a-backlog.md), while live nodes called its turbine safe.
Any member can sign any number of stops, so plain priority would hand the order to one flooder. And the cure had to work beside 0.4.0, so it could add no message.

## What was built

- **Precedence in blocks** (`pool/precedence.rs`, `rounds/voter/loading.rs`). Stops and retractions have a queue of their own, which each block takes first. A place in it is the bytes that the author has lately had ordered, so a flooder goes last among them. Past 32 kB, its stops take turns with other work.
- **Offers** name old stops and retractions before any other backlog (`sync/offers.rs`).
- **Shares.** An author whose other work has used up its share of pushes hands its stop to its neighbours at once, and not after 8 s. A node that turns away an author's pushes still takes that author's stops, two at a time. No test isolates these two.

## Figures

These are **simulated**, by `stops_first.rs`, and each is one run. Seventy-two members are split in half, with 864 long lockouts waiting. Twelve stops and reports are made last.

| | Rounds from the heal until all twelve are final | Rounds in which a live node had not heard of them all |
|---|---|---|
| With precedence and offers both switched off | 161, or 130 s | 58 |
| Precedence alone | 10 | 0 |
| **Precedence and offers** | **8, or 8.5 s** | 0 |
| The same, on a fresh seed | 7 | 0 |
| The same, behind one member's 500 older stops | 7 | 0 |

Among 32 members, a backlog of 93 lockouts took 26 rounds alone. Beside one member's 500 stops it took 30 rounds, and 93 if precedence had no allowance.

On **72 real processes**, on a crowded machine, the tester's case had every report final 16 s after the heal. All nodes were live after 12 s, and none called a reported turbine safe. The tester had measured up to 85 s, and safe until 42 s, on 0.4.0.

## What was not built

| Option | Why not |
|---|---|
| Authors push their backlog again, stops first | The tester's prototype. A node of 0.4.0 does not pass on what it holds already, and a neighbour can replay an author's pushes. It belongs with a design for all backlog. |
| Stops go first, oldest first | A flood is older than an honest stop, so it would take every place. |
| Each author's first stop always goes first | Seven flooders would fill every block among 480 members, for ever. |

## What is left

- A node can be live a few rounds before it has heard of a report from the other side of a cut. Nothing makes that impossible, though the runs above did not show it.
- A client that floods its own node with stops uses up that node's allowance. That node's real reports, and its lockouts, then wait behind the flood.
- A candidate of 0.4.0 gives no precedence, so the gain grows with the share of the fleet that is upgraded. No mixed fleet was run, and none of over 72 members.

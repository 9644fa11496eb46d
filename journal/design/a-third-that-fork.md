# A third that fork, and a third that mingle

**The problem.** With 159 of 480 real processes forking, the p99 was 43 and 61 s on one full machine, and 21.7 on 80 cores. The goal is 10.
Figures here are **simulated**, with no telemetry, unless they are said to be real. A run has about a hundred lockouts, so we give the median and the worst.

## Where the time went

We traced 79 forkers of 240 on 0.035 of a core, with each check counted by its caller. The worst wait was 28.7 s.

- **The order stood still for 14 s behind bids.** A slow round gathers over twelve bids, and a node that sees so many closes bidding by itself. Here 93 of 161 did, and the head that
  would have told the rest could not be ordered. Every bid was cited by 68, and took a third row to lose.
- **Five rounds took 3.5 s each**, with the processor full. Two thirds of it went on checks, some nine a second.
- **Pairs came eight times over**: 105 kB at each node, for 13. A neighbour whose answer was late was no longer counted, and on a full processor all are late.
- **Heads were lost by one to four citations.** The honest are exactly a quorum, and forkers are no feeds, so a few members miss any event.

Our wrong guess was the accusations. Once bids were closed there was one of 760 bytes, which cost each node four checks. A real profile of 120 showed BLS and no slow logic.
Its times were of no use, since other work had filled the disk. With no vote to spare, a round is as slow as the slowest flush in the fleet.

## What each change gave

| Median / worst, s | Seed 2 | Seed 3 |
|---|---|---|
| As it was | 12.5 / 24.6 | 10.8 / 30.4 |
| With all six | 8.8 / 14.8 | 8.2 / 16.8 |
| but bidding not closed by many forkers | 13.6 / 27.7 | 11.5 / 32.2 |
| but the first-ranked candidacy neither asked nor waited for | 10.0 / 17.6 | 9.5 / 17.3 |
| but pairs asked for and checked as before | 10.4 / 17.6 | 8.1 / 16.6 |
| but listers not waiting for a quorum without forkers | 8.9 / 15.6 | 8.5 / 15.9 |
| but relays checking their lines once anyone forks | 10.5 / 17.5 | 9.3 / 16.6 |
| but a closing certificate checked only at a quorum | 8.9 / 15.2 | 8.2 / 16.8 |

**None of this is in 0.2.0**, whose code was frozen first. 5be8544f has the first four, which should give about 17 s, and tests that are expected to fail for each miss on this page. Closing bids is most of the gain. The listers' wait shows none at this size. We kept it because branches cost more at 480, which is a guess.
None of this has been timed on real processes.

The last two are in 490a8080, and were taken out. The early certificate gave nothing.
With lines left on trust, `whole_rounds_alone_end_the_halt_of_a_fork_with_false_hints` failed. That test drops every want but for whole rounds, so a member that loses a packet misses two or three rounds, with or without the change.
One did so in just the two that the test looks at, and signed the next. The change is worth having once that test has been replaced, since wariness costs a third more pairings for an hour.

## The floor

With no vote to spare, some member needs a repair in nearly every round, so a round is two hops and a round trip: 1.3 s, and 1.5 as measured. A third of 160 that merely crash gave a median of 7.5 s, and 17 at first.
A lockout that just misses the closing head waits five such rounds, one for the certificate, and five of 1.1 s in the new epoch. **That is 14 s.**
To reach 10, the new epoch's first rounds must run beside the old one's last, which changes the argument for safety. Using forkers' beats as spare votes would not do, since they can fall silent.

## A liar that gives each node other proposals

This had only been read from the code, and is real. Among 25, a lone forker that gave each node five proposals a second made the worst lockout take 14.1 s on one build and 25.7 on another.
It need not fork: without, it took 17.7. Candidates mention what they take to have spread, and every reader must fetch it.
We built no cure. The one to try is to mention a proposal only once a second neighbour has sent or offered it. The floor is a calm's time.

## Minglers

One real run of 159 among 480, on a full machine, had a p99 of 77 s, for a goal of 20. Below are 40 of 121 on 0.025 of a core, for 90 s, on one seed.

A round takes 2 s, since every list names beats that half of its readers must fetch and check. An honest candidacy needs every honest member to cite it, a list that names them all, and all to cite that.
About half fail, and each that does holds up the order for two more rounds. A third of the heads are liars', and carry nothing.

| While elections are contested | Median / p90 / worst, s |
|---|---|
| As it is | 17.1 / 20.8 / 23.2 |
| Listers wait 1.6 s for latecomers, and not 0.8 | 16.6 / 23.1 / 32.0 |
| Or 2.4 s | 16.1 / 22.3 / 27.7 |
| 1.6 s, and members wait long only if they know of a better list | 14.1 / 19.9 / 26.5 |
| Members ask and wait for the first-ranked candidacy, as among forkers | 13.6 / 18.8 / 23.1 |
| That, and the members' shorter wait | 15.8 / 20.1 / 23.0 |
| All three | 14.2 / 18.5 / 21.9 |

**None is kept**, since none moved the worst case by more than luck does. Each was a line or two, and was not committed. The floor with such rounds is five of them, or 10 s, and 20 after three lost heads running.
To reach the goal at 480, a list must be readable without a fetch, and a liar's body must cost far less than it does. We know of no way to do either under this rule.

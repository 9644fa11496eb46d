# Searching the rounds of lists

**The problem.** The adversary forged lines of one kind of event. There are now three, and a reader fills in most of what a pushed one cites.

**What we chose.** A forged line rests on its own events: its beats cite its lists, and its lists name its beats. It is built on the captured node's view, which retired the
coalition's own copy of the DAG. Tests show that each kind of line is valid, and that each kind of fork convicts, since a move that honest nodes drop as malformed would make a clean search worthless.

**Wrong guesses.** A rule that altered every list also altered those that its node relayed, so the victim shut it out as a forger before any fork came. A rule may now spare others' events.
And a split order now shows first as an old read, so a plan that meets one is played on for 20 s.

| Commit | Search | Run | Found |
|---|---|---|---|
| 7edea975 | Seeds from 20001000000, with liars | 1,500 | 4 miscounts of saved updates |
| 7edea975 | Seeds from 20002000000 | 1,500 | 4 of the same |
| 7edea975 | `adversary 101` | 608 | [3 halts](../bugs/a-forkers-unfit-beat-shut-out-its-other.md), mended |
| 6c88d745 | Seeds from 20003000000 with liars, and 20004000000 without, stopped early | Over 5,300 | More miscounts. 16 dated ahead, by a change that afff3b93 undid. One outrun. 20004001157 ordered only 794 of a backlog of some 1,100 in 75 rounds, with no vote to spare |
| 0cbe12b6 | `adversary 103` | 1,024 | Nothing |
| 0cbe12b6 | `adversary 104 --founders 28` | 64 | Nothing |
| ca790508 | Seeds from 20010000000, with liars | 1,500 | Nothing |

The one miscount that was traced was the audit's own mistake, which is mended. At e4e69905 three more of them pass, and 20004001157 settles in 111 s.

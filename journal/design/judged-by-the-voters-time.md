# A winner is judged by the time that its voters had reached

**The problem.** Under [the rule of lists](the-rule-of-lists.md) a winner's time is that of a list two to four rounds old, which is up to 12 s in an idle fleet, and times can run backwards by a whole stall.
A winner left to a later one whatever was dated over 5 s after its time. So an idle fleet would have left most of its lockouts at least once. This was known by reading.

| Option | Verdict |
|---|---|
| Let agreed time rise 10 s to meet a date, not 5 | Not built. A liar could put agreed time 10 s ahead, an expiry could be overshot by 10 s, and rounds of over 3 s would bring the problem back. |
| Count the 5 s from the agreed time | Not built. A liar could walk the time forward without end. |
| A deadline five minutes before the agreed time | Not needed. No rule has read anything into an old time since [the steady clock](a-steady-clock.md). |
| **Take a missed deadline as the time** | Chosen. A recount differs from the first count only if some quorum's median is past its deadline, so an honest clock is. |

Each proposal sets a deadline wherever a later time would change its verdict. The one for its date is 5 s before that, so true clocks all miss it, and the recount is not close.
No winner leaves anything now, and its own clock, which nobody could check, is no longer read. The bounds of 5 s stay as they were.

**Results.** In the ledger's tests, a clear is granted after 120 s and expires after 121 s, with its winner's time put back by 0 s to a day. The simulator's stories of stalls, slow rounds and clocks hold unchanged. No latency was measured.

**Wrong guess.** That a recount in which all vote alike is free. Under the rule of lists a deadline that is missed takes two more rounds to settle, since row 2 can't pass over.
So that rule still wants the lead at 10 s, for the speed of an idle fleet's first lockout. No verdict rests on it now, and an expiry is still overshot by 5 s at most.

**Costs.** After a stall, what has expired is refused by the first winner, at an agreed time that may lie within the stall.

**Dating by a round's median lost** (3e31bf46). What frees is dated by the last agreed time, which lags six rounds under the rule of lists. The median of the round that proves a node current is newer, and seemed as honest.
But where nodes have restarted on fast clocks it can be hours ahead, and no winner ever has that time. About one drawn seed in 250 then dated a request ahead, so it was taken out.
The time that a whole quorum has reached may do, and has not been tried.

# Setting the time

**The problem.** Agreed time never fell, lest whatever had expired come back. So a fleet whose clocks had been a year fast could free nothing for a year, and every motion had lapsed.

| How to keep a fall from reviving anything | Verdict |
|---|---|
| Refuse what is dated before the setting | The dates are what is wrong. A release from just before the fault is dated close to the new time. |
| Refuse all that frees for ten minutes | A request can ask for a year's expiry, and a node in a cut keeps it. |
| **Have it name a receipt that the setting makes** | Chosen. Withdrawals use receipts already, so nodes and signers fill them in with no new code. |

Only the chosen one was built. Nothing here was timed.

Three more things would have come back with the time, and each has a test in `setting_time.rs`.

- The ledger forgets a motion once it has lapsed, so a granted one could have been granted again. Keeping them all has no bound. One date does: no motion counts that lapses before the latest that was forgotten.
- A crew that was sent meanwhile would have been overdue a year late. Its dates move back with the time.
- A proving would have lasted a year. It ends.

The motion can't lapse by a time that it is there to correct, so it is remembered for ever instead. A node that keeps one back and plays it later voids what is pending, and ends provings, once.
It ends the epoch, since rounds that are under way carry the old time.

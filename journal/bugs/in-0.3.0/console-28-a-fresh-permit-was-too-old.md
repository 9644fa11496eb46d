# console-28: the checker called a fresh permit too old

**How it showed.** If a lockout last changed over five minutes before, the phone's checker said "Too old to board on" of a permit whose *Board by* time was still ahead. A new permit got the same verdict.

**Cause.** The checker counted from the grant, which is the only time that the code held.

| Option | Result |
|---|---|
| Drop the verdict | Yesterday's permit would look just like a fresh one. |
| Count from the certificate's time | A node keeps a new certificate only when the order has grown, so a quiet fleet's permits would be too old again. |
| Have the node sign the time of its check | A phone knows no node's key, and one node's word is no proof. |
| **Append the time to board by, unsigned** | Chosen. The checker uses it only to turn a permit down, and says that it proves no freshness. A forger who changes it gets the amber verdict that every sound code gets. |

Both checkers of 0.3.0 still verify the longer code.

**Test.** `the_checker_goes_by_the_time_to_board_and_not_by_the_grant`, in Chromium.

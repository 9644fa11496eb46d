# outside-25: the outside check excused more than it had at d77cf73

**How it showed.** A review compared the two. Each fix of the system that brought a new refusal had given the check a new excuse, and most were wider than their reasons.

**Cause.** A check had one forgery, so nothing showed how far an excuse reached.

**Fix.** An excuse stays only where a frozen promise allows it.

| What | Is now excused only | By |
|---|---|---|
| `key_replaced` | Two minutes after a new key, for what was asked before its node took that up, and which the node could not sign again | D4 |
| `superseded` | For a `true` that does not name the last retraction. To grant such a word is a breach. | D4 L6 |
| `taken_back`, `withdrawn` | If it is no retraction | L6 |
| `not_a_member` | While its author is out. For a retraction, no list may then call the turbine safe. | M8 L6 |
| A refusal at a node that once lied | If no client got a 202 for it | L3 |
| A proposal lost by a node with a full disk | If that node said at the time that it could save nothing | B3 |
| A repeat with another id | Once for each lost disk, before that could know the first; and then back to the first | D7 |
| 503 `history_missing` that names a position | If that decision got a 202, as at d77cf73 | D7 |
| The same for what may be a repeat | From a lost disk until its node is seen with the whole order | B21 |
| 503 `not_current` | If a status just before or after shows that the node had not been live since its start, or it was starting itself again | B21 |

C5 says that writes are taken in every state, and B21 that an old disk catches up before it answers. The last two rows are where B21 wins: d77cf73 gave a false 409 there.
Clients now read the status after each such 503. A repeated retraction may have one [renewal](outside-20-a-key-swallowed-a-retraction.md), which must be ordered after every earlier `true`.
Two excuses are new. The withdrawal of an id that a node may have yet to fetch can get 503 `history_missing`, since 404 could deny a final decision (D21).
And a retraction is sent before it is saved, so a try that was told `disk_failed` or `sent_unsaved`, or that its node died in, may have an entry beside the repeat's (D8). No client may have been given its id.

In a run of all the faults, a check or a kind of probe that examined nothing fails it. In a shorter run it must still object to its forgeries. Whether a record is of
the full size is now said, and no longer guessed from a follower's note, so `gauges_are_right` can't fall idle there.

**Tests.** [`near_misses.py`](../../tests/outside/near_misses.py) has a forged record just outside each excuse, and every run tries them all. The check of f6f3823 passed each of the fourteen that were written for its excuses.
`nothing_is_granted_late` has the forgery of a minority again, beside its other.

**Cost.** A run takes a little longer to judge.

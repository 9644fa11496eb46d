# One say for a retired key

A removed member was shut out at its links, but not from observed state. Any snapshot under any key that a member had
ever held was taken from any neighbour, so one accomplice let a removed member write for ever. The same went for the
thief of a replaced key, under the name of a member in good standing. We had left it so on purpose: refusing by the
roster makes the state depend on whether an update or the new roster arrived first.

We wanted three things:

1. Nothing that the key signs after its retirement gets in.
2. Honest nodes end with the same state.
3. An update that an honest node held before the retirement is not lost.

## The first and the last can't both be had

Take two histories. In one, a vessel gets a snapshot from a platform, goes dark, and returns a week after the platform's
removal. In the other the vessel is a liar, stays quiet for that week, and is handed the snapshot on its last day, dated a
week back. Every other node sees the same bytes at the same times in both. It must take the snapshot in the first, and so
takes it in the second. No clock or beacon helps: a signature can show that it is new, but never that it is old.

So whatever an honest member must be allowed, a liar gets too. An honest member needs to bring in what it held when it
learned of the retirement, once. That is the least that a liar can be held to.

## Options

Only the last was built.

| | Fails |
|---|---|
| Refuse once the roster says so | 2 and 3. A node that learned late holds more than the rest, for good. |
| The motion names the last snapshot | 3. The stewards sign offline, days before, and an expulsion has no motion. |
| Cut off by the snapshot's own time | 1. The signer picks the time. |
| Take what a third of the weight held | 3. The one dark vessel is not a third. |
| Take one late snapshot from each neighbour | 2. An honest neighbour must pass on all that it took, from all of its own. |
| **Each member vouches once, through the order** | 1, by one say for each liar |

A *vouch* is a proposal that names up to eight snapshots by hash. The ledger keeps the first from each member for each
retirement, and a node takes a retired key's snapshot only if the ledger lists it. The order is needed only to agree which
vouch was a member's first. It leaves no entry, since nobody asked for it and nobody needs a proof of it.

Nothing is rolled back in the ordinary case, because a node that learns late simply vouches for what it has. Most never
speak: they wait their turn, and find that their snapshot is listed or has been replaced by one that is.

One case does need a rollback, and our first sketch missed it. A node has had its say, loses its disk, starts from an old
roster, and is handed a late snapshot before it has caught up. Nobody else would take that, so it drops it, with a record
in its log so that a restart does not bring it back. Two more came from asking what could then be dropped wrongly. A node
vouches only for what it has flushed, or a crash could leave it holding an earlier snapshot and no say. And a node whose
own key is being replaced waits until it has the new one, since it may be saving writes until then.

## What a liar can still do

With its one say it can bring in snapshots signed after the retirement, and those can replace all that the key had written.
It can also hand such snapshots to honest members that have not yet heard of the retirement, which then vouch for them.
That is at most eight snapshots for each member, and then the door is shut. Before, there was no end to it.

We looked again for a way to stop the replacing, and found none that keeps the third wish.

- **Keep every vouched snapshot, and let none supersede another.** Readers must still join them, by times that the key
  chose, so the forgery wins each register anyway.
- **Take a late snapshot only with the runs that lead to it from the last one known.** The key can sign such runs, and they
  may set every value. And an honest vessel may hold the snapshot without them.
- **Have the stewards shut the door in their motion.** That is sound, and loses what a dark vessel alone holds. It would break
  the first promise by a human's choice, to protect readings that the same key was free to falsify until then.

The stories are in `crates/sim/tests/retired_keys.rs`.

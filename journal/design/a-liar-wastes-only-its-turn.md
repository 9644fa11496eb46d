# A liar wastes only its turn

> *Partly superseded.* Its records of peers became [one way to fetch](one-way-to-fetch.md).

## The problem

We had written that of catching up from the start, and it was true only of a false certificate, which was all that
`bluff` tried. So we wrote a liar for the rest. `mislead` votes and relays honestly and says truly where it is, so that
it is asked. Then it falsifies, withholds or dribbles every answer. Simulated, in a fleet of 16 with a ledger of 280 kB:

| | Before | After (a049b1b) |
|---|---|---|
| A follower on 64 kbit/s, one liar beside it, 150 s | Fetched 108 kB of ledger | None |
| The same with five | Missed its minute | Kept it, and fetched none |
| An empty disk among five, until live, three runs | By 70, 80 and 110 s | By 10, 20 and 10 s |

The last row surprised us. That node is on a wide link, and we had thought that only followers suffered.

## Entries that prove themselves

A follower [works each ledger out](following-by-certificates.md) from the entries that led to it. It could check only the
whole result, so one false stretch spoilt it, and nothing showed whose that was.

- *Take all the entries from one neighbour, and blame that one.* No new proof, but a whole jump is lost to each liar, and one
  neighbour's allowance is a fifth of the link.
- *Ask two and compare.* It halves what the link can follow, and two may both lie.
- *Fetch them as history is fetched*, with a path to a trusted peak. The follower trusts no new peak until it has the ledger.
- *Send each stretch with its way to the certified root.* The follower holds the order up to the stretch, so it needs only the
  hashes to the right of it: RFC 9162's consistency proof, a few hashes beside 32 entries. We built this one.

A vouch or a replay leaves no entry, so a member can still make the guess differ in the pieces that hold those marks.

## One rule for whom to ask

We first thought of a list of offences and a rest for each, as the sweep of history has. But on a thin link an honest answer is
often late, and a rule that shuts the late out can shut out everyone. So nobody is shut out. Each question counts against a
neighbour until it gives an answer that is true and prompt, and the next goes to one with the fewest (`doubts.rs`).

That leaves the liar that offers a true but old certificate, whose ledger no honest node keeps, and dribbles it. A download
that comes at under a quarter of the link is given up, and the next is allowed twice as long, in case the link was at fault.

## A large ledger on a thin link

A story has 700 kB cross 96 kbit/s. It allowed twice the link's least time, failed, and was given five times, which it should
not have been. We had suspected that a piece of up to 16 kB overflows the modem, and that one neighbour alone held the ledger.

| Simulated, where the link needs 57 s | |
|---|---|
| One holder, with a favour beyond its allowance (e2f4a1f) | 152 s |
| Slices, several holders asked to keep the ledger, no favour (a049b1b) | 84 s on the story's seed |
| The same after the tick had changed, six seeds | 86 s once, and 147 to 164 s |
| **Each node also keeps the ledger before its latest** (b976cc4), seven seeds | 85 to 90 s |

The second row was luck, and we had taken one seed for proof. By the time that an offer had crossed the link the neighbours
had usually moved on, so the offerer was again the only holder. The story's bound is back at twice.

## The other exchanges

| Exchange | What a liar could do | Now |
|---|---|---|
| Certificates and successions | By always claiming to be ahead, hold the one turn, and keep a follower's observed state yielding. | A less doubted neighbour is asked at once. |
| History, and lookups by id | Nothing that we found: each answer is checked alone, and each neighbour has its own few questions. | Unchanged. |
| Pages of observed state | Dribble an author's state without end. Four such, or four flooders, held all of a thin link's places. | A place lasts 15 s, and a dribbler is then left. |
| Witnesses after a start | Say nothing, and if most neighbours did, reads were held for good. Or claim what it never gave, for two minutes. | A minute, and 30 s. |

Our first rule for dribblers left any neighbour that was late after 15 s. A seed (72005730) then had honest nodes swap
between two busy holders, throwing away what each was about to send. Now only one under 4 kB/s is left (88da121).

## Floods

We tried each flood next door to a follower on 128 kbit/s, simulated at 44 members. It stayed within 25 s, but one
flooder's pushes took half of its link, so two would take it all. No honest neighbour pushes to a follower, now that notes have
stopped too, so it hangs up on one that does (dbe1d06).

The story for that was first written at 64 kbit/s, where it failed: one member that fills its events makes 55 entries a
second, which is nearly all of such a link. We had halved the link and not the flood. It now has the link that is promised, and
two pushers.

## On real processes

`misled` has 120 nodes on geo under full load, of which 30 mislead. Six return from a minute's cut and three on empty disks, three
vessels follow on 128 kbit/s, and at the end three more members flood. One run each:

| | Followers behind, p50 / worst | Their own verdicts, worst | Last of the nine live |
|---|---|---|---|
| Just before b976cc4 | 15 / 23 s | 25 s | 12.5 s |
| 6d2f0a7 | 15 / 26 s | 26 s | 11.9 s |

The lab called the first run broken. It had closed 8 s after some of the dead flooders' leftovers were ordered, and blamed a follower
for lacking them. It now excuses there what it did for every other node (94f9a79). We did not play this on the old code.

## What remains

A follower must fetch every entry, and its link carries 140 a second at the very most. Two members that fill their
events leave it within 20 s. Many more outrun it until they are removed. And a liar can dress its flood as answers.

# Silence is unknown

## The problem

The order held a platform's last word, and readers took it for the present. On real processes a platform lost its link, its plant said NOT isolated, and for the whole
cut live nodes said "safe to board" and printed permits (`dark_platform`). Bridges had the opposite fault. A gap was turned into a retraction, so a plain restart
raised `not_isolated` with people aboard, and it stood until someone cycled the turbine. That rule lived in the API, under a mutex and on real timers, and told a
bridge's word from an operator's by a prefix in its free-text reason. A dead bridge's values stayed `good` for ever. Vessels' signs of life were dated by wall clocks,
which made a fast clock dark and let liars delay a true alarm.

## The design

One state machine, `node/src/presence`. A platform signs which words it stands by, and each reader works out `unknown` at the read.

| Link | How silence shows | Limit |
|---|---|---|
| Plant to bridge | The bridge reports its connection, and how long the plant has been quiet | 30 s |
| Bridge to node | The report cites a ticket with the node's uptime | 10 s |
| Node to reader | The sign cites a head, and lists each word with its source's age | 30 s after the reader passed that head |
| All together | The source's age, plus the time since the reader's proof when it decided that head | 58 s |

The last row is the promise, and needs no clock but the reader's uptime. The others only make the usual case quicker.

## Options

Only the chosen ones were built. Figures for the others are arithmetic, at 150 bytes a sign with its packet, taken by two paths.

**What dates a sign.**

| Option | Why not |
|---|---|
| The author's clock | What there was. It took 450 lines with hails, and still had two open bugs. |
| Agreed time | It stands still after a bad clock. |
| A certificate | An idle fleet makes one in 36 to 45 s, which is most of the minute. |
| The reader's own nonce | 480 readers for each author. It is kept only for followers, who have no heads. |
| A head's height | A follower has no recent one that it has checked, and a liar could hand it a future one. |
| **A head's hash** | A lagging author can borrow it unchecked. The freshness proof already bounds when it was made. |

The proof alone is too loose for vessels, since it lags by some 15 s in an idle fleet. Hence the second, tighter measure, of how long the reader has been past the head.

**How values are tied.** If each of 420 platforms signed its sources every 20 s, every node would take 50 kbit/s, and 240 among 2,000. A new reader would be blind for an interval,
and a follower for good. But a voter is already seen in the rounds, for nothing. So the list of current sessions is an ordinary register, written only when it changes, and believed while its
author is heard. A sign is needed only by a member that is out of the rounds, or can't save its list. A value carries its session's number, and not its bridge's name, so a bridge that is back
makes no old value good.

**A list of what stands, or of exceptions.** Exceptions would be shorter. But a platform on an empty disk knows of no word, lists no exception, and would vouch for all.

**A word by hand.** It could have lapsed at each restart of its platform, which would break programs that say it once. It rests on the platform's being there to take a `false`.
If a bridge is connected, it is tied to that connection too. A lost disk may have held a `false`, so after one every word must be said afresh. Ties are kept in the archive's spare copy.

**A turbine that needs no word** rests on its platform all the same, if the register gives it one. Otherwise the first `false` in a cut would go unheard, as before.

**A printed permit.** Its code proves an entry of the order, which can't carry a sign. Signing the platform's sign into it would prove only the moment of printing. So it says when the node checked,
and to board within five minutes, and `permit verify` says that it can't know the present.

## Cost

Simulated, on geostationary links, with a crew of each vessel on a turbine whose platform signs. A message is counted with a packet of its own, which overstates it.

| Members | Platforms that sign | Each node takes | Signatures checked a second |
|---|---|---|---|
| 49 | 6, every 3 s | 4.6 kbit/s | 2.0 |
| 480 | 60, every 10 s | 14 kbit/s, against 620 for all else | 6.0 |
| 2,000, by arithmetic | 250, every 10 s | 58 kbit/s | 25 |

At some 50 µs a check, that is 0.0003 of a core at 480. Bridges with no lockout cost nothing on the links. Each vessel that is out of the rounds adds about 0.7 kbit/s, as it did before.

## What went wrong on the way

- The checker's first run failed 10 seeds of 24. In each, another crew had been sent before any word, in a fleet with no register. That asks for no word and names no platform, so no reader
  can know whom to listen for. The checker now judges only turbines that have had a word, and the limit is in the manual. The old code retracted there if a bridge had a gap.
- Of 140 further seeds, eight failed. One was a bug: a bridge's report that came just as a paused platform woke hid the pause from it, and until its next tick it went by what it had heard before (seed 3073).
  The other seven went once the checker allowed for two things: with no register a liar may give a word of its own, and a bridge that heard its plant while the node was down may say so afterwards.
- With no register, a removed member's word stays in the order. Others called it unknown, but that node went on believing itself (seed 5022, one of 40 more).
- A platform on a thin link is never live, so the first version left its words in doubt for good after a lost disk. That was found by reading.
- [The false `vessel_dark`](../bugs/a-vessel-dark-only-at-other-vessels.md) was first blamed on routes.

## What it does not do

- A head's hash is hard to guess only as far as rounds are irregular. Liars who are all of a lagging author's neighbours, and guess a hash, can have it sign that far ahead.
- In a stall no sign can be dated. Isolation is unknown within the minute, and bridged values of members that are not neighbours turn stale. A vessel whose signs keep coming is not called dark, and the list says that it is not current.

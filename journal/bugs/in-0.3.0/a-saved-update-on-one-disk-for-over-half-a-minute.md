# A saved update can stay on one disk for over half a minute in a fade

**[Cured](three-stories-with-no-slack.md#the-cures)** after this was written. All figures are simulated.

**How it showed.** `a_saved_update_reaches_a_second_disk_in_half_a_minute_though_decisions_fill_the_link` failed on two of its twelve seeds, with 31 and 32 s against a limit of 30. It had passed a few commits earlier.
In between, an author's [head](../../design/ask-the-author.md) had grown by one byte, and any change of traffic redraws every seed's figure. We guessed that this byte was the cause, and were wrong: see the end of this entry.

**What traces of seeds 7 and 9 showed.** A node whose own updates are overdue sends them to two neighbours on the decisions' lane, as *lifelines*.

- A node counts its updates as overdue only at subscribers that are answering. Most fall silent within two seconds of a fade, so both traced nodes began their lifelines some 20 s into it.
- A faded node sheds most of its neighbours, from 24 to about 6, and may shed a lifeline's.
- One node sent lifelines for 25 s before its updates showed anywhere. Its first push may have begun from a place that the subscriber had not reached, because earlier pushes were still queued. That was not confirmed.

## What was tried

Each figure is the longest time, in seconds, that an update stayed on one disk. The last three rows of this table also have the change of its second row.

| Change | Seeds 1 to 12, which are the test's | Worst | Fresh seeds 13 to 30: worst, mean |
|---|---|---|---|
| None | 25 10 18 23 17 17 31 20 32 9 15 16 | 32 | Not run |
| No requests for bulletins on a narrow uplink, and hints of lag wait for room | 19 10 18 22 17 17 31 20 38 10 15 16 | 38 | 26, 16.9 |
| Silent subscribers count too, and a lifeline that was shed is replaced | 30 12 26 22 17 21 24 17 30 10 14 15 | 30 | 28, 17.6 |
| The same, beginning after 1.5 s in place of 3 | 31 16 24 21 26 21 24 23 27 9 11 21 | 31 | Not run |
| The same, with three lifelines too | 27 14 19 26 24 15 20 18 26 14 14 26 | 27 | 26, 16.9 |

These three change only a constant:

| Change | Seeds 1 to 12 | Worst |
|---|---|---|
| A lifeline may take a sixteenth of the uplink, in place of a thirty-second | 19 10 18 22 18 16 36 23 30 9 15 15 | 36 |
| Updates are overdue after 2 s | 24 17 23 24 17 27 31 20 22 13 14 25 | 31 |
| Four lifelines | 32 12 18 25 20 17 29 23 26 10 15 24 | 32 |

**None was taken.** The means hardly move, and the fresh seeds show no gain. The two rows that pass were chosen on the very seeds that had failed, so their passing is weak evidence.
[The patch](lifelines-began-late-in-a-fade.patch) is the third row of the first table.

**What to try next.** Confirm whether a lifeline's first push can be applied. If it can't, begin it from a place that the subscriber has itself named.

[Three stories with no slack](three-stories-with-no-slack.md) tells what followed: packing the head's flags into one byte did not help, and the change to the head was reverted.

## A later trace

Once [the head was mended](a-recovering-author-passed-for-whole.md), seeds 1 to 12 gave 25 17 32 10 17 9 18 31 15 23 20 16, and after others' changes to the rounds 22 39 16 22 18 20 25 25 18 25 16 13. So about one seed in ten fails at any draw.
We traced the worst node of six runs:

- **The guess above does not explain the worst times.** None of those six nodes had a push refused for beginning too far on, though other nodes had 39 in 20 runs. Most lifelines began too far back, so the first took 1 to 4 kB, and a late subscription from the peer sometimes sent the cursor back again.
- Lifelines began 12 to 16 s into the fade. A push counts as gone once the transport has it, so pushes that were then lost put off the start.
- **Most of the time passed after a lifeline was sent:** 10 to 30 s. From reading the shaper, a packet that the full modem drops is resent only in the paced sixteenth of the uplink, in turn with some twenty neighbours' old telemetry. That was not confirmed.

Counting silent subscribers, sending to them, and keeping a silent one's lifeline gave 23 23 19 34 together on seeds 13 to 16, against 21 25 25 23. None was taken.
**What to try next** is in the shaper: resend what was lost of the decisions' lane ahead of telemetry.

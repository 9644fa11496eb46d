# Three simulated fault stories had no slack

All figures are simulated. [The cures](#the-cures) are at the end.

**How it showed.** A small fix had an author on a new disk say so in its head. With that fix, three stories failed that had passed before it.

| Story | With the fix | With both of the head's flags in one byte |
|---|---|---|
| `a_saved_update_reaches_a_second_disk_in_half_a_minute_though_decisions_fill_the_link` | Two seeds of 12 fail, at 31 and 32 s | Three fail, at 31, 46 and 60 s |
| `liars_under_a_third_that_pad_their_hints_only_so_far_do_not_stop_the_fleet` | Fails | Passes |
| `rounds_that_come_while_a_ledger_is_fetched_are_not_fetched_after_it` | Fails | Fails: one round that was pushed is fetched too |

**Our wrong guess** was that the head's extra byte had redrawn them. Without that byte two still fail. Every node of a new fleet is on a new disk, so the fix also changes what is asked at a founding. We did not trace how that reaches these stories.

**What we did.** We reverted the fix, and [mended its fault later](a-recovering-author-passed-for-whole.md). No story's limit, seed or load was changed.
**That the stories pass again does not show that their promises hold.** The fix has no bearing on a fade or on liars' padding, so they most likely pass by their draw, and the next change of traffic may fail them.

## The time on one disk

A trace of the two failing seeds showed that a node counts its own updates as overdue only at subscribers that answer. Most subscribers fall silent within two seconds of a fade, so the node's lifelines began some 20 s into the fade.
In one trace a lifeline was then sent for 25 s before its updates showed anywhere. Its first push may have begun from a place that the subscriber had not reached. That was not confirmed.

Each row has the fix of the head in it, and gives the longest time on one disk in seconds. The limit is 30.

| Change | The story's seeds, 1 to 12: worst, mean | Fresh seeds, 13 to 30: worst, mean |
|---|---|---|
| None | 32, 19.4 | Not run |
| Each lifeline takes a sixteenth of the uplink, not a thirty-second | 36, 19.3 | Not run |
| Lifelines begin after 2 s, not 3 | 31, 21.4 | Not run |
| Four lifelines, not two | 32, 20.9 | Not run |
| A narrow link asks for no bulletins and sends no hints of lag | 38, 19.4 | 26, 16.9 |
| That, and silent subscribers count, and a shed lifeline is replaced: [the patch](lifelines-began-late-in-a-fade.patch) | 30, 19.8 | 28, 17.6 |
| All that, and three lifelines that begin after 1.5 s | 27, 20.3 | 26, 16.9 |

No change moved the mean, and the fresh seeds show no gain. So we took none of them.

## The cures

No story's limit, seed or load was changed.

**The time on one disk.** We logged when each lifeline's push left and when it came. One left 13 s into the fade and came at 33 s. It had waited on the decisions' stream, behind messages that the first seconds of the fade had lost.
So no change to when a lifeline begins could help. A push now also goes on the express lane, which keeps no order. And a lifeline begins from a place that was pushed before the downlink filled, since later pushes are stuck too.

| Fresh seeds, 13 to 22 | The longest time on one disk, in each | Mean |
|---|---|---|
| Before | 17 18 16 20 23 12 20 29 29 28 | 21.2 |
| With both changes | 9 11 13 17 16 14 16 15 16 15 | 14.2 |

We did not measure the two apart, and changes to the folding of telemetry came in between. A build between these, in which nodes left the grid sooner, had a mean of 15.3 and one seed at 29 s.

**Rounds that come while a ledger is fetched.** A pushed sum leaves out the hashes of what it cites. One lost bid or list therefore left every sum of a round unread, and the node fetched that round whole.
A node that is behind now asks for such a parcel at once. Before, two of three fresh seeds fetched a round again. After, none of twelve did.
Those twelve ran before the asking was narrowed to sums that lack one or two parcels.

**Liars that pad their hints.** Relays passed on a bid with whatever total was attached to it, up to eight datagrams, though only a list has a use for a total.
They now pass on no cargo with a hint, and no bid that is much longer than a valid one. This comes from reading the code, and the story has not been run on fresh seeds.

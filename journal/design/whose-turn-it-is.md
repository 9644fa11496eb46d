# Whose turn it is

> *Partly superseded.* For how turns are now taken, see [a cursor, and no queue](a-cursor-and-no-queue.md).

## The problem

In [the full-size return](three-days-dark.md) a vessel on 128 kbit/s took 22 minutes to hold every author's observed
state, and one with 20 s of link a minute never did until its link stayed up. We had put both down to the links. The
arithmetic says otherwise:

| One pass over 480 authors | Bytes | The link brings | Floor |
|---|---|---|---|
| 128 kbit/s | about 2 MB of patches | 11 kB/s, after headers and certificates | 3 minutes |
| 20 s in each minute | the same | about 4 MB a turn, of which decisions take half | 1 or 2 turns |

Neither link can *stay* current, since the fleet writes about 35 kB/s. But either can come round to every author
well within five minutes, so long as it fetches none twice.

## The queue was a lottery

Authors took turns in a ring, and one that could not be asked just then went to the back. On a slow link that is nearly
all of them in every tick, so the next to be fetched was as good as drawn at random. Collecting 480 that way takes about
3,200 draws. A dropped link also emptied the ring, and it filled again in the order of the roster. We found this
by reading, and `links_too_brief_for_everything_come_round_to_every_author` failed on it.

- *Keep the ring, and let those who wait keep their place.* A few stuck behind a silent neighbour then block the rest,
  and the order still dies with the link.
- *Oldest state first, by its author's clock.* A liar would date its way to the front.
- *The author that has waited longest here*, since it last moved on or was asked for. It needs no queue, only a sort,
  and it outlasts links. We built this one (c609665).

## What else was in the way

Counting the bytes by kind on the two vessels found the rest.

- **The follower used a third of its link**, because pulls left room for events and pushes that it never gets. Pulls now
  fill what the node *measures* to be left: to 70% of the link, or 90% on a follower.
- **Its neighbours had no room for it.** They answer in turn, and it has four where others have thirty. A thin
  neighbour now goes first, within 64 kbit/s for all of them together.
- **Neighbours pulled from it**, sixteen requests at a time, through 64 kbit/s. They now ask it last and singly, and it
  rests between replies.
- **The brief link was full of things that could wait.** In 5 s it took about 460 kB of events, 220 kB of pushes that it
  could not use, 150 kB of old entries and only 150 kB of patches. History now waits for decisions to catch up, and
  [the pushes are turned off](fresh-on-a-full-uplink.md).

## Figures

480 real processes in `three-days-dark`, one run each. The middle two had a shorter past, and counters that were never
committed. The last of those also has denser patches, which were made for another reason.

| Seconds until every author's state is held | 128 kbit/s | Brief link | The rest | Digests agree after writes stop |
|---|---|---|---|---|
| The ring (01ad8e5) | 1,341 | 343 | 117 | 233 |
| Longest wait first, by measure, sparing a thin uplink | 223 | 318 | 119 | 118 |
| And the rest (about 312c326) | 192 | 198 | 83 | 128 |

A run before those is void: its machines were out of CPU. We first took it for a fault in the new order.

## What it does not cure

**Large authors on a brief link.** `brief-links.toml --nodes 28` spreads the same keys over 28 authors. Each then has
over 5,000 new keys, too many for a patch, so they come as pages, some 5 MB in all. That vessel was live 8 s into its
first turn, but held all observed state only after 321 s, once its link stayed up.

**History on a brief link** gets only what is left, which is little. Any entry that a client asks for is fetched at once,
but the whole order would take hours if the link never stayed up.

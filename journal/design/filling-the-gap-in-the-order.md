# Filling the gap in the order

> *Partly superseded.* For whom to ask and how fast, see [one way to fetch](one-way-to-fetch.md).

## The problem

A node that is three days behind jumps to a certified checkpoint, and lacks 864,000 entries: 109 MB. It must
have them within the hour, from neighbours that may lie or have the same gap, without delaying decisions. A
client may ask for any of them at once, and the node's own proposals may have been judged among them.

## What to check an answer against

- *A hash chain* can be checked only from the newest entry back, from one peer at a time. The verdict on a
  three-day-old proposal would wait for all the rest.
- *A Merkle proof to the certified root* needs the sender to hold every hash of the tree at exactly that size.
  With 150 returning together, many hold only parts.
- *A climb to any hash that the receiver trusts* needs neither. The ledger holds the tree's peaks, which it needs
  anyway to append, so a jump makes them trusted. We built this one.

Damage then needs no code of its own. A value that can't be read is a gap of one, and a test deletes each value
on the archive in turn and sees it mended.

Our first plan asked for fixed, aligned blocks. On paper it deadlocks: three nodes that each jumped over a
different part of one block can never serve it. So a node asks only inside its own gap, and asks less of a
neighbour that could not answer. It goes newest first, since whoever holds an entry knows the hashes to its left,
and by then the asker knows those to its right.

## Neighbours with the same gap

Simulated, on 2 Mbit/s and 600 ms with no other traffic: 24 nodes, of which 8 fetch 50,000 entries (5.39 MB)
at once. It is the `returning_together` measurement in the archive's tests, and is deterministic.

| After a neighbour says that it lacks them | Time | Received | Separate runs held, at worst |
|---|---|---|---|
| Rest it 1 s, and drop quickly to single entries (8dc41f6) | 149 s | 6.18 MB | 186 |
| Double its rest, and halve what is asked, at each miss (52e7766) | 131 s | 5.94 MB | 48 |

We had thought that a miss cost only one small message. Each also leaves a hole in the sweep, and the entries
around a hole come in small pieces, each with its own 400-byte path. The second rule scales to 38 minutes for
864,000. That is an extrapolation, and it assumes that neighbours have room to spare.

## Within the hour

At 480 real nodes the gap would have closed in 72 minutes. The arithmetic above had left out that a returner had few
neighbours [from the other side](coming-back-without-a-stir.md), that each had one question at a time, and that a
quarter of the link gives 36 minutes at best. The same measurement, after 98bf962:

| | Time | Received for 5.39 MB |
|---|---|---|
| One question each, a quarter of the link, whole paths | 131 s | 5.94 MB |
| Four questions each, what the link has to spare, packed, only the hashes lacking | 47 s | 4.13 MB |

- *Excerpts twice as large* would have done as well as a second question, but each sits in a modem ahead of decisions.
- *A larger fixed share* would have buried a downlink while observed state was catching up. So the asker counts all
  else that it receives, and fills its link to 70%, taking between 5% and 38%.
- *Fewer bytes.* An entry's signature is half of it, and its hash covers that, so it must travel. Deflate takes most
  of what can be had from the rest. These entries are alike, as the lab's are, so real ones will shrink less.
- *The disk.* Each id lands on a random page of the index. We reckoned that at this pace every flush would rewrite
  most of it, about 3 GB in all, so fetched ids are filed 32,768 at a time. We did not measure the other way.

On 104 real processes under full load, three runs forecast 18 to 19 minutes from their first seven, and the busiest
downlink carried 1.4 Mbit/s. In those a vessel on 64 kbit/s spent all its uplink serving old entries, so thin
links are now asked only when there are few others. At 480 real nodes, the last of 148 held the whole order after 21 minutes.

## On the real archive

One run of `cargo bench -p tidewatch --bench archive`, on a busy machine with the file in the page cache:

| 864,000 entries, 480 members, 10 changes of roster | |
|---|---|
| On disk, with the index and the hashes | 226 MB |
| Open | 23 ms |
| A page of 200 | 0.8 ms |
| Make a proof / verify it | 0.5 ms / 23 ms |
| The proof, as JSON | 252 kB |

Nearly all of a proof is certificates: 161 signatures for each change of roster. A fleet that has changed a
thousand times would give proofs of 23 MB. Aggregate signatures would cure that, at the price of a second kind
of key and a slower check in every round. We have not tried them.

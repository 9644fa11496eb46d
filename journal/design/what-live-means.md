# What `live` means, at its two edges

## A node that has just been cut off

A node is live while it has evidence, at most 25 s old, that its order is current. The evidence is an
event of its own under a final head, which nobody can fake. But it is slow to lapse, and until it does
the console may say "No lockout" of a turbine that the other side has just locked out.

- **Shorten the 25 s.** Not built. An idle fleet takes about five rounds of 3 s to renew the evidence,
  so healthy nodes would flicker.
- **Go by routes.** Not built. They are hearsay, and churn whenever a large group leaves.
- **Give up the evidence when there has been no round for 5 s *and* routes reach no quorum.** Chosen.
  The signs can only deny. To be live again takes evidence made after them, so a link that flaps can't
  bring an old view back.

Seconds until the last cut-off node stopped saying `live`, simulated on geostationary links, one run each:

| Cut off | Before | After |
|---|---|---|
| 1 of 16 | 10.0 | 4.8 |
| 5 of 16 | 21.8 | 4.8 |
| 50 of 160 | not run | 9 |

In none of these did a node of the majority stop being live. The 25 s still bound the cases that show
no sign: a node that hears and can't speak, or one whose neighbours lie about their routes.

## A node that has just started

It is live once it holds the order. Observed state can take minutes longer on an empty disk, and a read
of it used to wait 5 s and then fail, though a live node is meant to answer everything.

- **Stay `catching_up` until observed state has come.** A crew would wait on telemetry for its
  lockouts, and a liar's false claims can stretch that to two minutes.
- **Answer from what is here.** An old disk would pass off old values as the fleet's.
- **Hold the read until it can be answered.** Chosen, with a limit of five minutes. `?stale=true` is
  there for a client that would rather not wait.

## Rounds of over 12 s

Nothing was built for these. By argument, no change of a constant can keep a node live in them.

The quickest evidence is a marker in a candidacy, which the next round's beats cite. It is a round and a crossing old when that round has its quorum, and the next evidence comes a round later.
So evidence is up to two rounds old, and it lapses at 25 s. The promise is 30 s, which leaves room for rounds of about 14 s at best.

Only an answer from a quorum that is no part of a round could do better, such as the words of a roll call. Those grow with the square of the fleet, and the real fleets that had such rounds were short of processor.
So we worked on [the length of a round in a storm](cargo-in-a-storm.md) instead.

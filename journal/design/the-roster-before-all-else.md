# The roster before all else

## The problem

A removed member is to hear nothing more. In two runs of one seed on 480 real processes, one knew of a lockout that was
proposed 20 s after its removal. The record did not say who told it, and at first we only made the document promise less.

We guessed at the 25 nodes that were catching up from older rosters, and a story of ten simulated nodes bore that out. Two come
back on empty disks, know only the founders, and link to the removed one. Two seconds later it had the proposal, and the
author's observed state as well, which the probe had missed by luck. No liar is needed.

## The options

Only the last two were built.

- **A node that is not sure of its roster passes nothing on.** It is never sure on an island or in a cold start. But that is just
  when proposals must spread, so that rivals are refused, and when roll calls must.
- **It passes nothing on while some neighbour claims a later roster.** Then one liar can silence it.
- **The fleet refuses a link to a node on an older roster.** A follower is on an older one after every change, and would lose all its
  links each time. So would a third of the fleet, as it returned.
- **It takes nothing from a neighbour that claims a later roster**, until it has the successions (2f43014). The story passed, and so
  did the seed at full size. We knew of one race, and took it for too rare to matter: a node that has just learned the roster tells its
  neighbours on a stream, and relays in datagrams, which can overtake that. Within the hour an unrelated change made the story itself fail.
  With 15% loss on three empty disks, it leaked in 6 of 40 simulated runs.
- **It is sent nothing until it says that it knows the sender's roster** (b79bb16). A lost packet now only prolongs the silence. None of the
  same 40 runs leaked, and a lossy story is kept.

Both claims are numbers in the terms that open each link, and on one roster they cost a byte each. A sender goes by the last roster that it
can *prove*. One that has only seen an epoch end can't yet hand over the succession, and its neighbours need its events to see that end too.

## What is left

- Between a removal's being final and its being certified, a node that has yet to see it may still pass things on.
- Nodes that no informed node can reach share their own writes with the removed member. Nothing can tell them apart from an
  island on which nobody was removed, where promise 4 needs them to.
- A returning node fetches some successions twice, since the ledger's download asks for them too.

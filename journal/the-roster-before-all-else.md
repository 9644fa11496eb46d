# The roster before all else

## The problem

A removed member is to hear nothing more. In two runs of one seed on 480 real processes, one knew of a lockout that was
proposed 20 s after its removal. The record did not say who told it, and at first we only made the document promise less.

We guessed at the 25 nodes that were catching up from older rosters, and a story of ten simulated nodes bore that out. Two come
back on empty disks, know only the founders, and link to the removed one. Two seconds later it had the proposal, and the
author's observed state as well, which the probe had missed by luck. No liar is needed.

## The options

Only the last was built.

- **A node that is not sure of its roster passes nothing on.** It is never sure on an island or in a cold start. But that is just
  when proposals must spread, so that rivals are refused, and when roll calls must.
- **It passes nothing on while some neighbour claims a later roster.** Then one liar can silence it.
- **The fleet refuses a link to a node on an older roster.** A follower is on an older one after every change, and would lose all its
  links each time. So would a third of the fleet, as it returned.
- **It takes nothing from a neighbour that claims a later roster**, until it has the successions. A liar gains only that it is not
  listened to, and what a node never heard it can't pass on.

The claim is a number in the terms that open each link, so nothing can arrive ahead of it, and on one roster it costs a byte. It
is of the last roster that the node can *prove*. One that has only seen an epoch end can't yet hand over the succession, and
its neighbours would stop hearing it just when they need its events to see that end too.

The story now passes. So did 24 seeds of a harder one, with three empty disks at a time behind up to three rosters.

## What is left

- Between a removal's being final and its being certified, a node that has yet to see it may still pass things on.
- Nodes that no informed node can reach share their own writes with the removed member. Nothing can tell them apart from an
  island on which nobody was removed, where promise 4 needs them to.
- On a link that is already open, a new claim travels on a stream and events in datagrams. If just that packet is lost, a neighbour
  that is also behind takes a round trip's worth.
- A returning node fetches some successions twice, since the ledger's download asks for them too.

# A node on a lost disk takes no proposal

**The problem.** Proposals were taken in every state. A node with no past then signed requests that it could neither date nor tell from repeats. To put that right afterwards took recalls, proposals that waited,
and a search by the whole fleet for an author that had gone dark. That could still grant a repeat twice (order-4), refuse a saved lockout (sentry-3), or leave a retraction with no verdict (witness-1).
A turbine could be barred for a minute, and one liar could have the fleet propose ten times a second.

**The rule now.** A node whose fence says that its disk is suspect takes only NOT isolated, until it has been live. A pending lockout protects nobody, so nothing is lost by asking elsewhere.
It takes a request with an unknown key only once its archive has all of its member's keyed entries that the ledger has forgotten. So the ledger never needs to ask.

| Option | Why not |
|---|---|
| Wait for the member's keys only on a suspect disk | An archive can be lost beside a sound log, and a repeat must survive damage to one file. |
| Give up on an entry that nobody brings | That was order-4. Requests with no key, and other nodes, still work. |
| Let a follower take proposals once it has seen the fleet go on | Liars can replay that. The cost is that a vessel on a thin link and a new disk must ask another node. |
| Keep the recall of an ended lockout's turbine | It was the last use of the whole mechanism, and served only fleets with no register. There such a retraction now stands for every live lockout, as it does for a platform's own with a register. A mistyped id does so too. |

**Just after a stall** (proof-3), a node that was restarted in it dates a release by an agreed time from before the stall. It now answers 503 while the last proof's round is over 25 s ahead of that reading.
The first try did so only while the node was current. In rounds of seven seconds it stopped being current after ten, signed the release, and had it expire, in four seeds of four (simulated).

**A node that can't save** (disks-20) goes on following the order, but its archive shows clients no later grant, and it calls no lockout safe that has changed since.
To stop judging would have been simpler, but it would raise no alarm and never learn what became of its retractions.

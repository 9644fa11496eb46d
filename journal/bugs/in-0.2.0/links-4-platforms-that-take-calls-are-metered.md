# links-4

Found by an independent tester of paths.

**How it showed.** A fleet whose platforms that take calls are metered, with the rest behind symmetric NAT, can make rounds and order nothing, with every link up.

**Cause**, from reading the code of 0.2.0. the only nodes that can pass anything between the relays are lean, so they are guests, and nothing is pushed to them but by their host (as in links-1). Their own events go only to that host (`rounds/gossip/sending.rs:105`), which can reach nobody else.
Beats still get round by asking, in under the 4 s that count as a stall, so the fallback of pushing to all never opens. A host that has stopped relaying is kept until a round is overdue (`hosting/mod.rs:221`). I did not trace why, in a first start, nothing is ordered even from the host.

**Fix.** The relays behind NAT have no quorum pushed to them, so they open lifelines to the guests, whatever their roles. See [the slow path](../../design/the-slow-path.md).

**Tests.** `unused_paths.platforms_that_take_calls_are_metered`, which held in 20 runs of 20 on real processes, and the story `relays_behind_nat_decide_through_metered_platforms`.

**Cost.** A metered platform that is the only way between others spends its dear bytes on their events.

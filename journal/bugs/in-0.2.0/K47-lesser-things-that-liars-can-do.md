# K47: lesser things that liars and strangers can do

**Known** in 0.2.0. None was mended. One was tried and did no harm, and the rest were only reasoned about.

| What | Outcome |
|---|---|
| False mDNS records under a member's own name | Tried on real processes, and the members linked all the same: `strangers.false_records_under_the_members_own_names`. A stranger that never stops was not tried. It could as well spoil ARP. |
| A replay of a signed address | Not tried. It draws a dial only to where that member once was, on the same LAN. A date would end it, but a dark platform's clock may be unset, and it must still be found. |
| A node is heard on the plant's network unless `lans` is set | Nothing tells that network from a vessel's Wi-Fi. A default of none would strand every dark platform that relies on it. |
| A thief's excerpt shows for two minutes | Until the vouch is final it is just like the member's own last alarm. To drop it at once was [interests-1](../interests-1-an-alarm-that-went-back.md), in which an alarm went back. |
| A false total costs a check | A signature on it would take a check too, and a liar can sign a false one. `a_third_that_spoil_totals_cost_only_seconds` bounds the harm. |
| Agreed time two minutes ahead at a cold start | Such a liar is just like an honest clock that is that fast. It is in the limits. |
| Some 4,000 holds in a refounded fleet | A liar's is just like a dark survivor's word that a crew is aboard, which must be believed. |
| A fifth of the weight holds back new rules | They are just like members that have not upgraded. A lower bar would leave the rest no vote to spare, and rules 6 judge the step to rules 7. `liars_under_a_third_can_not_hold_back_new_rules` is expected to fail. |
| A neighbour's link is wasted | The packets have crossed the link before the node can refuse them. |
| A starting node's reads are held for minutes | A liar that dribbles is just like a thin link with the only copy. To open sooner was [observed-27](../observed-27-three-liars-vouched-for-an-empty-disk.md), a wrong answer. |

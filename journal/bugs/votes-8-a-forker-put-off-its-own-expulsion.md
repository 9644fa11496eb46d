# votes-8: a forker put off its own expulsion

**How it showed.** A forker proposed its own expulsion every 20 s, among enough other proposals that nobody carried it. It kept its vote.
The review of d77cf73 found it.

**Cause.** Honest nodes stay quiet while an accusation is pending. Pools dropped this one after 20 s, so the next counted as news, and renewed everyone's patience without limit.

**Fix.** Others' accusations put off a node's own only for 80 s after it first held the evidence. Pools also keep such a proposal now, and have it ordered
([locks-5](locks-5-a-burst-vanished-with-its-author.md)), which alone ends this story.

**Tests.** `a_forker_can_not_put_off_its_expulsion_for_ever_by_proposing_it`, and for the limit `no_run_of_others_accusations_keeps_a_node_quiet`.

**Cost.** If forkers go on coming out for over two minutes with none expelled, more nodes accuse them than need to.

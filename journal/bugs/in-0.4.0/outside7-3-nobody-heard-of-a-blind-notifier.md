# outside7-3: nobody was told that a notifier was blind

**How it showed.** The guide's route sent `TidewatchBlind` to nobody. A notifier whose token the node had lost exited at every start, and posted nothing. An independent tester of what the code assumes of other services found it.

**Cause.** The alert was only a warning, and a refused token ended the command.

**Fix.** The alert is critical. A refused token counts as a node that is down, so `blind` is posted after a minute.

**Test.** `alertmanager_alerts.notifier_that_starts_before_its_node_pages_that_it_is_blind_until_the_node_is_back`, and `page_delivery.notifier_that_starts_with_a_token_that_its_node_has_lost_posts_blind`.

**Cost.** A mistyped token no longer ends the command. The log names it at once, and `--test` fails.

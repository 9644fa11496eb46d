# outside-22: a removal under a new key shows beside the element, until the old key's last updates come (open)

**How it showed.** In the case `mix`, with seed 303545994 and 240 s of faults. A node removed an alarm in one of its old key's last four batches, and again under its new key.
Another node lacked those four for over 17 s, and showed the second removal's batch beside the alarm. In the end every value was right. The fixer of outside-19 found it, by that case.

**Cause.** A retired key's last snapshot spreads only once it is vouched for. The second removal found nothing to remove at its author, and so left no tombstone.

**Fix.** None has been tried. Such a removal could always leave a tombstone for former keys, but those are never dropped, so every set of a node that once had another key would grow with age.
It would have to do so only until the vouch.

**Test.** `a_removal_under_a_new_key_takes_what_the_old_key_had_removed_unseen`, which is expected to fail. `mix` shows it now and then.

# observed-5: a retired key's last updates never spread

**How it showed.** The one vessel that held them never vouched, while their member wrote under its new key. The review of d77cf73 found it.

**Cause.** An author was left out of the report while any of its snapshots was unflushed, which restarted the wait each time.

**Fix.** Only the retired snapshots must be flushed.

**Tests.** `a_lost_machines_last_update_spreads_while_its_replacement_writes`.

**Cost.** None.

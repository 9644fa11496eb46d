# upkeep-7: a unit that a backup gave was lost if two new keys came before the lost branch

**How it showed.** A backup gave a reading MW in a cut, and wrote bare readings under its next two keys. It ended in the lost branch's kW (O19). A tester found it, on real processes.

**Cause and fix.** Those of [upkeep-8](upkeep-8-a-backup-and-a-third-key.md): a former key's join now gives again the words that this disk gave under still earlier keys.

**Tests.** `so_it_does_after_bare_readings_under_two_more_keys`, and the case `unit_given_on_a_backup_two_keys_ago`.

**Cost.** None.

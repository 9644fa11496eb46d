# ledger-2: an override missed someone who came and went

**How it showed.** It was suspected by reading, and shown on the ledger. Two controllers drafted an override. A person locked on and off again, and the override was granted, though it is promised to be refused if who is aboard has changed since.
Nobody was left on the record, but the controllers had taken the turbine for one that nobody could be reached on.

**Cause.** The override named the live grants, which were the same again.

**Fix.** A lockout counts its dispatches and locks, and what the controllers sign covers that count. A word on isolation does not move it.
The stewards' override is as it was: it does only what the holder could, and takes no lock off.

**Test.** `an_override_is_refused_though_whoever_came_aboard_since_has_left_again`.

**Cost.** A change of the rules, and a byte of the ledger for each lockout.

# console-control-2: people whom the muster had on a turbine counted for nothing in its alarms

**Who found it.** An independent tester of the console.

**How it showed.** Two people were signed onto a locked-out turbine, and hung no locks. A NOT isolated raised no alarm.

**Cause.** Alarms read only the order, and sightings are not ordered.

**Fix.** While a locked-out turbine is NOT isolated, the node reads the muster each second. People who were last seen there join that turbine's alarm, or raise it.

**Tests.** `not_isolated_pages_for_people_who_were_seen_on_the_turbine_with_no_lock`.

**Cost.** One read of the muster each second at each node, while such a bar stands and some sighting names a turbine.

**What is left.** The ledger knows nothing of sightings. So a node that is away for the whole of such an alarm misses it, as does every node if the report is answered within two seconds. The board's row and `release` still say nothing of these people.

# paging9-7: an incident's rank fell, and a new lock then paged nobody

**Who found it.** An independent tester of the alarms, before 0.5.0 was released.

**How it showed.** The turbine with the latest NOT isolated of a string was released. Bo then locked on to another part, which was still live. Every node showed the old alarm as acknowledged.

**Cause.** The rank came from the reports of the present parts, so it fell. Nodes took each later state for that of an older ledger, and passed it over.

**Fix.** An incident's report is never less than the one that the ledger keeps for it.

**Tests.** `lock_on_a_live_string_pages_after_a_joined_turbine_is_released`.

**Cost.** None. The rank can still fall under rules 8, or once the settled incident has left the ledger. The known issues list that.

# connectors-3, record-6: an acknowledgement covered a person or a report that its signer never saw

**Who found it.** Two independent testers, of the connectors and of clients' records.

**How it showed.** Cat signed at a cut-off node for Ada. Sam locked on elsewhere. After the cut, no node paged for Sam. A lock within a second of a signature did the same with no fault. The console's *Silence* also held through a further person.

**Cause.** The signed name had only the alarm's id and a date. The console kept the same two.

**Fix.** The signed digest takes in the incident's mark, its pending reports, and its people and crews. The console silences only the names that it showed.

**Tests.** `acknowledgement_covers_no_lock_that_its_signer_never_saw`, `acknowledgement_covers_no_report_that_its_signer_never_saw`, `an_acknowledgement_covers_no_person_who_locks_on_later_whichever_arrives_first`, and the console's case of the horn.

**Cost.** A draft waits up to 5 s for a pending report to be ordered, so that one signature is enough.

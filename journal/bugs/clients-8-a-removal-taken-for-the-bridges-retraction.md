# clients-8: the OPC UA bridge took a removal for its own retraction

**How it showed.** A platform was removed and readmitted. Its turbine's boolean never changed, and the turbine was safe to board again. A tester of the clients found it.

**Cause.** The bridge took the last retraction for its own unless the order showed someone else's `false`. A removal counts as a retraction, and is no `false`.

**Fix.** The entry at the retraction's position must be one that the bridge proposed.

**Test.** The case `opcua_answers_a_removal`.

**Cost.** None.

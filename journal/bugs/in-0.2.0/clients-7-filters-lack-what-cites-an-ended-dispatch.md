# clients-7: the record of a turbine or a crew lacks what cites an ended dispatch

Found by an independent tester of the clients and connectors.

**How it showed.** In a cut Sam asks to clear C3, and withdraws that. Meanwhile C3 is relieved. After the cut both are in the order, but `?turbine=T043` lacks the withdrawal, and `?crew=C3` lacks both.

**Cause.** An entry that cites an ended grant has no scope. `with_turbines` mends only the turbine, and does not look inside a withdrawal, whose enclosed decision has the later entry.

**Open.** The filter could take turbine and crew from the signed consent, or from the cited grant's entry.

**Case.** `clients_cases.record_lacks_what_cites_an_ended_dispatch`.

Its control once showed the bug too. By the code, its clear had been ordered before the withdrawal, and so ended the dispatch. A lock now keeps that dispatch live.

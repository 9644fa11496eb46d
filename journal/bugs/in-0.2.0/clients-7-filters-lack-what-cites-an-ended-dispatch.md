# clients-7: the record of a turbine or a crew lacks what cites an ended dispatch

Found by an independent tester of the clients and connectors.

**How it showed.** In a cut Sam asks to clear C3, and withdraws that. Meanwhile C3 is relieved. After the cut both are in the order, but `?turbine=T043` lacks the withdrawal, and `?crew=C3` lacks both.

**Cause.** An entry that cites an ended grant has no scope. `with_turbines` mends only the turbine, and does not look inside a withdrawal, whose enclosed decision has the later entry.

**Fix.** `api/traces.rs` gives an entry the turbine and crew of the grant that it cites, or that the proposal which it withdraws cites.

**Test.** `clients_cases.record_lacks_what_cites_an_ended_dispatch`. Its control once showed the bug too: by the code, its clear had been ordered before the withdrawal, and so ended the dispatch. A lock now keeps that dispatch live.

**Cost.** A filter by crew looks up grants, so it too can answer `history_missing` for what lies before `from`.

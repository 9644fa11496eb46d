# feeds-5: the OPC UA bridge kept old units, and values with no time never turned stale

**How it showed.** A tester of observed state found four faults, on real processes.

| Case | Cause | Fix |
|---|---|---|
| `opcua_source_with_no_clock`, `opcua_source_with_no_clock_and_the_usual_age` | An age limit was sent only with a source time. | It is sent with every value, by the MQTT bridge's `--stale-after` too. |
| `opcua_unit_changes_in_a_session` | Units were read once, and 5 MW was saved as 5 kW. | A value with the bit `SemanticsChanged` is not saved, and ends the session. |
| `opcua_unit_is_gone_in_the_next_session` | No unit keeps the old one. | A session's first value takes it away. |
| `opcua_bad_at_the_start_of_a_session` | With no last value, nothing was sent. | It is a null, and marks the node's. |

**Cost.** A change of unit costs a session, and the changes until the next. A unit that someone gave the key by hand is taken away. A server that changes a unit without that bit, as OPC UA forbids, is noticed only in its next session.

# connectors-18: an OPC UA null string was saved as a good empty text

Found by an independent tester of the clients and connectors.

**How it showed.** A null after "Gas alarm" gave an empty text, and good.

**Cause.** The library reads a null as empty.

**Fix.** A null string, localized text or time is no value, so the last is marked bad.

**Test.** `connectors_cases.opcua_null_text`, and `a_null_of_any_type_is_no_value`.

**Cost.** None.

# An empty text replaced a number as good

**How it showed.** An empty cell of a SCADA file, sent as `{"value":""}`, became the key's value. An independent tester of a first week's use found it.

**Cause.** The bridge took any text for a value.

**Fix.** For every kind of source, an empty text marks a number or a boolean as bad. It still replaces a text, since that is how a fault's text is cleared.

**Test.** `mqtt_readings.empty_text_marks_a_number_as_bad_and_replaces_a_text`.

**Cost.** One read of the node for an empty text, unless it repeats the last value.

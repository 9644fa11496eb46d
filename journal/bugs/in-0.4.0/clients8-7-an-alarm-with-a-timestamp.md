# clients8-7: an alarm message with a timestamp was dropped

**How it showed.** `{"insert":"GAS","timestamp":…}` was counted as malformed. An independent tester of the clients and connectors found it.

**Cause.** A set's verb counted only in an object with one field.

**Fix.** Other fields may stand beside one verb. The set ages from the message's time. A message that is not good, or is dated before an earlier one, raises alarms, clears none, and marks the set. A dated message that a crashed broker replays is skipped, so dated alarms are free of C15, in which a replayed insert stands in a stale set.

**Test.** `mqtt_readings.alarms_with_a_timestamp_are_saved_and_good`, and `old_or_bad_alarm_message_clears_nothing_and_marks_its_set`.

**Cost.** None.

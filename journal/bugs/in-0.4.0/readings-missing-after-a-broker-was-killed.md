# Eight readings were missing after a broker was killed

**How it showed.** In one of five runs under faults, history lacked 8 of 1,801 readings. An independent tester of the clients and connectors found it. That run's records were not kept, so the cause is inferred from a story that gives the same picture.

**Cause.** Mosquitto acknowledges a message from memory, and by default writes its queues and sessions down every half hour. What it has not passed on when it is killed is gone. So is what the plant sends before the bridge has subscribed again, if the session was never written. The bridge never sees those messages, and history lists a gap.

**Fix.** The guide said that Debian's Mosquitto keeps its queues on disk. It now sets `autosave_interval 1`.

**Test.** `mqtt_readings.readings_outlast_a_killed_broker_that_is_set_up_by_the_guide`, and `readings_that_a_killed_broker_had_not_written_down_leave_a_gap`.

**Cost.** The broker writes its whole store each second, which was not measured with a long queue. Its last second or two can still be lost.

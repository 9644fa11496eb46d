# clients8-1: the MQTT bridge acknowledged retained readings and dropped them

**How it showed.** A link failed behind the second of three SUBSCRIBE packets, and all 500 readings of the outage were lost. Plain restarts lost a few, and a change to MQTT 3.1.1 lost all. An independent tester of the clients and connectors found it.

**Cause.** The bridge fetched retained messages by giving its lasting subscription an id for a moment, so a live message could look like a fetched one. Mosquitto also keeps Retain As Published for a session that changes protocol.

**Fix.** The lasting subscription never fetches. A twin filter, `scada/+/#` beside `scada/#`, fetches at QoS 0, so whatever takes an acknowledgement is live. In 3.1.1 the bridge does not subscribe again to filters that it has noted from MQTT 5. A flagged message that it still can't place is logged and counted.

Two cures were not taken. A second connection would evict the first, and wipe its queue, at a broker that merges client ids. A client id for each protocol would abandon the old queue.

**Test.** The four `mqtt_readings.retained_readings_*` cases.

**Cost.** One more note file. A session of 0.4.0 that changes to 3.1.1 before this release has run in MQTT 5 has no note, so its retained readings are still dropped, and now counted. Only Mosquitto was tried.

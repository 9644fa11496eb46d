# pace-1: a case whose plant dies before its pace is heard

**Found by** a run of every case that has an MQTT plant.

**How it showed.** `hearing.controller_dies_behind_a_living_broker` gave a plant that was back 30 s to count again, and once it did not.

**Cause.** The case's, not the bridge's. On a quick machine its plant fell silent before its second unretained word. The bridge then takes it to speak every 10 s, so its words every 3 s could be a backlog, and wait as the guide says. We suspected the cure of annex-2, but eight real runs took 33 to 40 s with it, and eight as long without. `edges.broker_falls_silent` and `bridge_hangs` took 26 and 25 s of their 30.

**Fix.** In those three the plant speaks for 12 s more before the silence. The first then took 7 s. No limit has changed. `hearing.controller_dies_before_its_pace_is_heard` keeps the old story, and holds it to the guide's bound.

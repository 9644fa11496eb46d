# gateways-10: a `true` at the end of a long queue passed for new

**How it showed.** The MQTT bridge took over 10 s to read what the broker had queued, and passed on a `true` from the end of that. The broker may have lost a `false` behind it. A tester suspected it, and a case showed it on real processes.

**Cause.** After 10 s the bridge subscribes, though the queue has not ended, and it took all that came after that for new.

**Fix.** The queue has ended only once the broker has been quiet for half a second, or has sent something retained at QoS 1, which comes behind it.

**Test.** The case `true_at_the_end_of_a_long_queue`.

**Cost.** A plant that retains nothing, and is never quiet for half a second, has each `true` taken back until it is.

# chain-2: a broker's own keep-alive left values good, or stopped the bridge

Found by reading the bridge and its library against MQTT 5's Server Keep Alive.

**How it showed.** Behind a broker that set an hour and then hung, a reading was still good after a minute. Behind one that set 0, no reading was ever good.

**Cause.** The library pings at the broker's period. With 0 it pings twice at once, and hangs up for want of an answer.

**Fix.** After 10 s with no sign of the broker the bridge asks it something, and after 20 s it hangs up. A period of 0 is taken for 5 s.

**Test.** `brokers.broker_with_a_keep_alive_of_an_hour` and `broker_with_no_keep_alive`. Both failed before.

**Cost.** None. Such a broker is still late with the bridge's wills, for which states have `valid_until`.

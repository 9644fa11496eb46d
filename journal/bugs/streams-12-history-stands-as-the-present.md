# streams-12: history stands as the present

**How it showed.** A Sparkplug metric that was born null showed a five-minute-old historical value, with good quality. The review of d77cf73 found it.

**Cause.** The live value was put back only if there was one.

**Fix.** With none, the historical value is written again as `bad`.

**Tests.** The case `historical_value_of_a_sensor_that_is_down`, and `history_is_no_good_reading_of_a_sensor_that_is_down`.

**Cost.** One more write.

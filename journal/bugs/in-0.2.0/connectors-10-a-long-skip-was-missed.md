# connectors-10: a skip of over 32,767 messages was missed

Found by an independent tester of the clients and connectors.

**How it showed.** After the broker dropped 39,000 messages an old reading stayed good.

**Cause.** A skip counted only if it rose as a signed 16-bit number.

**Fix.** Any number but the next is a skip, unless it is one of the last 256, which a broker that reuses free numbers gives.

**Test.** `connectors_cases.many_dropped_messages`.

**Cost.** None. A skip within 257 of a whole lap of 65,535 still can't be seen.

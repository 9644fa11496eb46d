# clients-12: OPC UA readings are misdated after a server's clock is put right

Found by an independent tester of the clients and connectors.

**How it showed.** A server's clock is an hour fast, and is put right. Ten seconds later it gives a reading with the true time. That is saved as an hour old, and is stale.

**Cause.** `Clock::skew` is measured only when the channel is renewed. Until then every source time is corrected by the old skew.

**Open.** The skew could be taken from each notification's own time, or from the reads that `watch_over` makes.

**Case.** `clients_cases.opcua_clock_that_is_put_right`.

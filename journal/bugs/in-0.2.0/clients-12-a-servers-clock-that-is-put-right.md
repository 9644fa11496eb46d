# clients-12: OPC UA readings are misdated after a server's clock is put right

Found by an independent tester of the clients and connectors.

**How it showed.** A server's clock is an hour fast, and is put right. Ten seconds later it gives a reading with the true time. That is saved as an hour old, and is stale.

**Cause.** `Clock::skew` is measured only when the channel is renewed. Until then every source time is corrected by the old skew.

**Fix.** The server's time is read twice a second. If it has moved 5 s against ours, a new session measures the skew afresh. A notification's own time would not do, since it may have waited for the node.

**Cost.** One small read twice a second.

**Case.** `clients_cases.opcua_clock_that_is_put_right`.

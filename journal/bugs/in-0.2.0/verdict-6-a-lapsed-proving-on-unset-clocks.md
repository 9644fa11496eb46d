# verdict-6: after a start on unset clocks, a proving that has lapsed makes a turbine safe to board

**Found by** an independent tester of the core.

**How it showed.** A turbine was proved dead for a minute. The whole fleet was down for 75 s, and started with its clocks unset. For its first seconds as `live`, every node called
the turbine safe to board, and nodes gave permits. Reads with `proof_wait` or `stale` did so in six runs of six, and plain reads in three. No permit may outlast its proving.

**Cause.** The ledger ends provings when it orders a winner whose time is unknown. But `FleetClock::has_caught_up` lets a node be live as soon as a round's median is unknown,
which is some rounds before that. Until then `alarm_time` is the agreed time from before the blackout.

**Fix.** A round that does not know the time gives a node its first proof only once the ledger has set the time since. That costs such a start a few rounds.

The case is `clocks_and_slow_links.a_proving_lapses_in_a_blackout`.

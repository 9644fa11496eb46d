# trial-1: with no register, a claim that reached nobody is not missed

**Found by** a review of the known issues and the code behind them.

**How it showed.** A platform got its first bridge while it was cut off. The rest locked out that bridge's turbine, and called it safe for as long as the cut lasted. With the bridge started before the cut, it was `unknown`.

**Cause.** With no register, only a platform's own signs say that a turbine is its.

**Open, and no fix is possible that keeps a trial fleet usable.** Take that fleet, and one whose dark platform has no plant at all. Every other node gets the same bytes in both. To answer `unknown` in the first is to call nothing safe
while any one member is dark, which a trial fleet must do. To put claims in the order would not help, since this one never left its node. A register says whose a turbine is before its platform has to.

**Test.** `isolation_coverage.claim_that_no_other_node_has_heard` is expected to fail.

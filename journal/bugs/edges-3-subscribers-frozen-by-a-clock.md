# edges-3: subscribers frozen by a clock

**How it showed.** After the bridge's clock went back, an OPC UA subscriber kept `Free = True`, quality Good, on a locked turbine.
The review of d77cf73 found it.

**Cause.** Values had the wall clock as their source time, and the library holds back a change that is dated before the last.

**Fix.** They have no source time.

**Tests.** The case `opcua_clock`.

**Cost.** Clients get only the server's time.

# owed-7: a `false` that was heeded raises `unheeded`

**Found by** an independent tester of the way of a NOT isolated.

**How it showed.** A plant said `false` at `isolated/T042/state` while its platform was cut off. T042 was retracted, and yet other nodes raised `unheeded` and asked for it to be said again.

**Cause.** `Isolations::hear` retracts the turbine that the topic mentions, and also proposes `T042/state` as a stranger. A node that is not live sends that on, and the order refuses it as `unknown_turbine`.

**Fix.** A `false` that is heeded for a turbine in one of its levels is not proposed under the whole topic. The bridge keeps it, in case the register gives the platform a turbine of that name.

**Case.** `not_isolated_in_transit.heeded_false_is_called_unheeded`.

**Cost.** It keeps that only in memory.

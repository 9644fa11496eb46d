# edges-17: an operator's retraction is taken for the bridge's own

**How it showed.** By reading, and then in the simulator. In a cut, a turbine's boolean turned false five times and then true, and the operator
said NOT isolated. The operator was answered with the bridge's fifth retraction. An OPC UA bridge answers its own, so it would have overruled the operator.

**Cause.** A held retraction stood for everyone's repeats, and the order showed no trace of the operator's.

**Fix.** It stands only for repeats by the same token.

**Test.** `a_held_retraction_stands_for_no_other_tokens`.

**Cost.** One held retraction for each token and turbine, in place of one for each turbine.

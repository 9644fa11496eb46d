# owed-3: a `false` with a quality of 1 is silence

**Found by** an independent tester of the way of a NOT isolated.

**How it showed.** `{"isolated":false,"quality":1}`, as from a gateway that writes its flag of quality as 0 or 1, retracted nothing. A turbine that was proved dead stayed safe to board. 0.2.0 retracts, and the changelog does not warn of it.

**Cause.** `words::read` drops a `false` of bad quality, and reads 1 to 63 as OPC Classic's bad codes, as the guide allows. It excepts 0 as ambiguous, but not 1.

**Fix.** A quality of 0 to 3 does not silence a `false`.

**Case.** `not_isolated_in_transit.false_with_a_quality_of_1`.

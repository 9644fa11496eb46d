# owed-2: a `false` that the search misses

**Found by** an independent tester of the way of a NOT isolated.

**How it showed.** The guide says that a `false` is found in any encoding, as `0` or `off` too, and that binary payloads count as one. MessagePack and CBOR of `{"isolated":0}`, `{"value":false}` and `false` retracted nothing. Nor did `T042,0`, `{"isolation_status":"off"}`, `<isolated type="boolean">0</isolated>`, `isolated=0i` or percent-encoded JSON. A turbine that was proved dead stayed safe to board. 0.2.0 has it too.

**Cause.** `may_be_false` drops NULs before it looks for control bytes, and takes no byte above 127 for binary. In text, `0` and `off` count only first, or straight after a name that it knows.

**Fix.** What begins with a high byte and is not UTF-8 is binary. A 0, `no` or `off` counts anywhere, unless `isolated` is `true` or null. So a will that has one retracts.

**Case.** `not_isolated_in_transit.packed_false_with_no_control_byte`, `not_isolated_in_transit.false_that_does_not_follow_its_name`.

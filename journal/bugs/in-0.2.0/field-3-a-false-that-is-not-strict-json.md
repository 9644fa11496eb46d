# field-3: a NOT isolated was dropped unless it was strict JSON in UTF-8

Found by an independent tester of plants and gateways in the field.

**How it showed.** A reason in Latin-1, a NaN beside it, or missing quotes left a proved turbine safe.

**Cause.** It was looked for only after a strict parse, and a failure was silence.

**Fix.** Whatever is not an exact `true` is searched for a `false` as bytes, and binary or oversized payloads count as one. Taking everything unreadable for `false`, as the API does, would let a controller's will end a proving.

**Test.** `field_gateways.false_with_a_reason_in_latin_1` and its three fellows, and `a_false_is_found_whatever_is_around_it`.

**Cost.** A will of `0` or `off` retracts. A `false` whose `quality` is bad is now silence.

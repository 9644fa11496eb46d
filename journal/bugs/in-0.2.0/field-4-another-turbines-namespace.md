# field-4: with `ns=2`, a restarted server gave one turbine another's word

Found by an independent tester of plants and gateways in the field.

**How it showed.** The server numbered its namespaces the other way round, and T042 was safe on T043's variable.

**Cause.** The number was used as given.

**Fix.** A number above 1 is refused, and a URI is resolved around each read. Pinning the URI at first sight was rejected: the first sight may already be the wrong one.

**Test.** `field_gateways.namespaces_in_another_order`.

**Cost.** Settings with `ns=` must be changed before the upgrade. One more small read twice a second.

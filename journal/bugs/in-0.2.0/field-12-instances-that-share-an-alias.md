# field-12: one Sparkplug instance's reading was saved as another's

Found by an independent tester of plants and gateways in the field.

**How it showed.** Two instances gave a member the same alias, and T042's gas was saved as T043's.

**Cause.** The later name took the alias.

**Fix.** An alias is looked up within its template. If it still fits several, each is marked bad.

**Test.** `field_gateways.instances_that_share_an_alias`, and a test beside the code.

**Cost.** None.

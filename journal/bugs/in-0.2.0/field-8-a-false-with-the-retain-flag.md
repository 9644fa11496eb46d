# field-8: a live `false` with the retain flag was ignored

Found by an independent tester of plants and gateways in the field.

**How it showed.** Behind a broker that keeps the flag, 70 s of `false` left a proved turbine safe.

**Cause.** It was dropped once any word had been heard.

**Fix.** Behind the connection's probe it is live. Before that it is old only if no other flagged message follows it, since a subscription brings one.

**Test.** `field_gateways.live_false_that_is_flagged_as_retained`, and `a_false_with_the_retain_flag_retracts_though_it_is_the_subscriptions_own`.

**Cost.** None.

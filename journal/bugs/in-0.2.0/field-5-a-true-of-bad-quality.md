# field-5: a `true` that its gateway marked as bad kept the turbine safe

Found by an independent tester of plants and gateways in the field.

**How it showed.** A gateway that had lost its controller went on publishing it with `"quality":"bad"`.

**Cause.** Other fields were ignored.

**Fix.** A `true` may have only fields that are understood, a plainly good `quality` and a present `timestamp`. A list of bad fields would have missed `q`, `forced`, `stale` and the next maker's.

**Test.** `field_gateways.true_of_bad_quality`, and `a_true_counts_only_if_all_that_is_in_it_speaks_for_it`.

**Cost.** A plant that adds fields of its own must leave them out.

# leads-28: a NOT isolated was refused for a field that it does not need

**Found by** an independent tester of suspected faults.

**How it showed.** `/v1/decisions` answered 400 to one with a turbine and `"lockout": ""`.

**Cause.** The whole body was read strictly.

**Fix.** A body with `isolated: false` and a turbine or a sound id is a retraction, whatever else is in it. Drafts are read the same way. See [the door](../../design/one-door-for-not-isolated.md).

**Tests.** The case `not_isolated_with_a_malformed_lockout`.

**Cost.** A mistyped field of a retraction is ignored.

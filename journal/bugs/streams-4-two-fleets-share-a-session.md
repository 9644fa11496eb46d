# streams-4: two fleets share a session

**How it showed.** A trial fleet's bridge took and dropped half of a real platform's messages. The review of d77cf73 found it.

**Cause.** The lock on a bridge's name had the fleet in it, and its id at the broker did not.

**Fix.** Both have the `first_fleet` of the status, which a refounding does not change.

**Tests.** The case `bridge_of_a_trial_fleet_takes_a_platforms_readings`.

**Cost.** The id changes, once. What the broker queues under the old one is not fetched, so stop the plant's publishers for that
upgrade, and remove the old session.

# boarding-16. A proving was safe for a moment while the plant said NOT isolated

Found by an independent tester of boarding.

**How it showed.** Plain reads said safe until the bridge's next retraction was known.

**Cause.** The platform signed nothing of a lockout that did not rest on it, and its bridge saw a proving only once that was final.

**Fix.** For 30 s after its plant's `false`, and while a retraction of its own is pending, a platform signs `Retracting` for the turbine's lockout. Readers hold that against a proving, from the register's platform alone. A granted word ends it. Readers of a proved turbine ask for that sign, in case it finds no relay. See [watches](../../design/safe-needs-a-watch.md).

**Test.** `a_plants_false_contradicts_for_half_a_minute_or_until_a_later_word_is_granted`, and the case `proving_against_a_plant_that_says_not`.

**Cost.** A proving counts 30 s after the plant's last `false`, or up to a minute if the platform then goes dark. While a turbine is proved, each node sends one small request a second.

# K11. A turbine was `not_needed` with nobody listening

It was known, as two limits. It is [leads-2](leads-2-a-trial-fleets-dead-bridge.md) and [leads-3](leads-3-a-lost-disk-forgets-a-bridge.md).

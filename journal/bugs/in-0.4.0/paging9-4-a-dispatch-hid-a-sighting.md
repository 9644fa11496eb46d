# paging9-4: a crew's dispatch hid a sighting on a live turbine

**Who found it.** An independent tester of the alarms, before 0.5.0 was released.

**How it showed.** Ada was sighted on T042, and her crew was sent to T043 just before or after. A NOT isolated on T042 paged nobody.

**Cause.** The alarms took a person's sightings only if one of them led that person's row in the muster.

**Fix.** For the alarms, places are worked out with no dispatches, and each sighting that may be the latest counts.

**Tests.** `person_seen_on_a_live_turbine_pages_though_their_crew_was_sent_elsewhere`, and `person_seen_on_a_live_turbine_pages_though_their_crew_is_then_sent_elsewhere`.

**Cost.** Someone whom nobody signed off a turbine is paged for there, until they are sighted or lock on somewhere else.

# paging9-1: a person who went back onto a live turbine paged nobody

**Who found it.** An independent tester of the alarms, before 0.5.0 was released.

**How it showed.** Ada was sighted on a turbine that was NOT isolated, with no lock on. Someone signed, she left, and she was sighted there again. Every node showed the alarm as acknowledged.

**Cause.** A sighting changes no mark, and the alarm already had her name. So it had not grown, and the old signature still covered it.

**Fix.** An incident's course has the ids of each such person's sightings. A new one makes it grow, and the digest takes them in.

**Tests.** `person_who_is_seen_back_on_a_live_turbine_pages_again`, and `a_further_sighting_of_the_same_person_needs_a_further_signature`. The drawn stories of the oracle have no sightings yet.

**Cost.** A repeated sighting on a live turbine pages again, though the person never left.

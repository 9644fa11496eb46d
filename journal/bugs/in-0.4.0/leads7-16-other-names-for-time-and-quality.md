# leads7-16: an old or bad reading passed under `ts` or `status`

**How it showed.** A day-old reading under `ts`, and a reading with `"status":"bad"`, had no mark. An independent tester of the known issues showed it (K34, C10).

**Cause.** The bridge ignored every field that it did not know.

**Fix.** Unless the mapping names its pointers, the bridge looks under the usual names, and for OPC's words in any field. What it finds and can't understand makes the reading `uncertain`. To doubt every message with an unknown field would have doubted every plant that sends a serial number.

**Test.** `a_time_and_a_quality_are_found_under_their_usual_names_unless_the_mapping_names_them`, and `mqtt_readings.old_or_bad_reading_is_marked_under_other_names_for_its_fields`.

**Cost.** A plant whose `status` means something else must say so in its mapping. A time under a rare name still leaves the reading `age_unknown`.

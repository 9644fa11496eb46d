# leads-13: an alarm that a vessel with interests had shown was lost with its farm

Found by an independent tester of the earlier testers' leads.

**How it showed.** A vessel in an island showed an alarm for 30 s. Both platforms were lost, the fleet never got it, and the vessel forgot it at its next start. It is the wider form of K9.

**Cause.** The vessel had only an excerpt, which was neither logged nor passed on.

**Fix.** An excerpt is flushed before it is shown. In a cut the vessel fetches the whole snapshot at once, and the read waits for that. See [the design](../../design/kept-before-it-is-shown.md).

**Test.** The cases `leads_cases.alarm_that_a_vessel_with_interests_showed_is_lost` and `showing.an_alarm_shown_ten_seconds_into_a_cut_reaches_the_fleet`, and `replication/showing.rs`.

**Cost.** In a cut or a stall, a patch for each urgent change, and up to 3 s on its reads. One more kind of record.

**What is left.** If the alarm comes in the seconds before the routes show the cut, and its author and every relay are lost in those seconds too, the vessel keeps it and the fleet does not get it. `showing.an_alarm_shown_as_a_cut_begins_reaches_the_fleet` is expected to fail.

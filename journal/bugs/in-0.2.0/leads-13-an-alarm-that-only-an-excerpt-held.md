# leads-13: an alarm that a vessel with interests had shown was lost with its farm

Found by an independent tester of the earlier testers' leads.

**How it showed.** A vessel in an island showed an alarm for 30 s. Both platforms were lost, the fleet never got it, and the vessel forgot it at its next start. It is the wider form of K9.

**Cause.** The vessel had only an excerpt, which was neither logged nor passed on.

**Fix.** An excerpt is flushed before it is shown, and a read that shows something of one has the whole snapshot fetched and waits for that. In a known cut the vessel fetches it unasked. At first it did so only then, which lost an alarm that came before the routes showed the cut. See [the design](../../design/kept-before-it-is-shown.md).

**Test.** The cases `suspected_losses.alarm_that_a_vessel_with_interests_showed_is_lost`, `showing.an_alarm_shown_ten_seconds_into_a_cut_reaches_the_fleet` and `an_alarm_shown_as_a_cut_begins_reaches_the_fleet`, and `replication/showing.rs`.

**Cost.** A patch and a round trip for each urgent change that is read, up to five a second. In a cut or a stall, for each that comes. One more kind of record.

**What is left.** An alarm is shown without its whole if that takes over 3 s, or if readers have used up their allowance. It is then lost if its author and every relay are lost before they have sent it. To hide the alarm would be worse.
`an_alarm_that_was_shown_reaches_the_fleet_though_its_batch_never_came` is expected to fail. No surviving node there ever had the batch, and a batch applies whole or not at all.
The vessel could wait for it without end, and a relay that withholds batches could then hide any alarm. Or excerpts could spread as updates in their own right, which the design weighs. That was not built.

# leads7-3: a `false` that was lost, or of bad quality, left no sign

**How it showed.** An independent tester of the manual's warnings killed a broker that had acknowledged three `false`, and overfilled another's queue. The proving stood with no alarm. A `false` of bad quality left both a proving and a manual report standing.

**Cause.** A proving rests on nobody, so a gap in listening had no effect on it. A bad quality was a silence.

**Fix.** A bad `false` ends the bridge's connection for that turbine, which voids a manual report. The `Speaker` also gives a warning for it, and for a gap that ends during a proving while a known plant stays silent. The platform lists the warning in its heartbeat, under a tag that 0.4.0 passes over, and every node shows it. The gap also raises an alarm.
Ending the proving was rejected, since a dark platform is what provings are for.

**Tests.** `manual_report_does_not_count_beside_a_false_of_bad_quality`, `proving_stands_with_a_warning_beside_a_false_of_bad_quality`, `broker_that_crashes_during_a_proving_raises_an_alarm` and `broker_whose_queue_overflows_during_a_proving_raises_an_alarm`.

**Cost.** The bridge can't tell whether anything was dropped, so every restart of a bridge or broker during a proving raises the alarm, if the turbine's plant is silent. The warning shows only while the platform is heard.

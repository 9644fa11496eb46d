# owed-6: a plant that speaks in every cycle turns `unknown`

**Found by** an independent tester of the way of a NOT isolated.

**How it showed.** A healthy plant said `true` every 40 ms, which is "every 10 s or less". Its turbine was safe, and turned `unknown` 50 s after the lockout. With 0.2.0 it stays safe.

**Cause.** `date_by_beat` takes words under 50 ms apart for a backlog for 60 s, and `date_by_name` covers only the first 50 s.

**Fix.** An unretained word within 20 s of what it names shows that its beat is live. Later, or after a gap, so fast a plant still waits a minute.

**Case.** `not_isolated_in_transit.plant_that_speaks_in_every_cycle`.

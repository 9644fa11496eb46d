# disks-13 (a17): status and metrics waited for other threads

**How it showed.** While a flush took 40 s, `/v1/status` gave no answer. The review of d77cf73 found it.

**Cause.** `shares.json` was flushed on the telemetry thread, and status and metrics waited for that thread and then for
the voting thread.

**Fix.** The log's own thread writes the shares. The telemetry thread publishes how it stands after every step, before
it answers any writer, and status reads that. The voting thread is given a second, and then its last word stands in.
Once that is four seconds old, `live` becomes `isolated`: it may rest on evidence that was 25 s old, and the promise is 30.

**Tests.** The case `status_answers_while_the_disk_is_stuck`, and
`lockouts_go_on_while_telemetry_is_stuck_and_then_it_catches_up`, which now holds each thread in turn and asks for both.

**Cost.** The telemetry thread copies one pointer for each author at every step. Behind a stuck voting thread,
`/metrics` leaves out `alarms`.

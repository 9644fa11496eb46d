# upkeep-2a: a node whose disk had failed or hung gave frozen readings as current

**How it showed.** After 6 MB of others' updates, a live node with a failed or hung disk went on answering plain reads with old values, and without a new alarm (O13, B22). A tester found it, on real processes.

**Cause.** A node takes in no more once 4 MiB waits for its disk, and reads looked only at whether it had caught up since its start.

**Fix.** While that is so, and the disk has failed or a flush has taken 5 s, plain reads of any keys but its own are 503 `not_current`, and their streams end (`Replica::is_held_up`).

**Tests.** `a_node_whose_disk_has_stopped_its_intake_answers_only_for_its_own_keys`, and the cases `readings_at_a_node_whose_disk_has_failed` and `readings_at_a_node_whose_disk_hangs`.

**Cost.** Those reads. `?stale=true` still answers.

# field-7: a dead plant's `true` from a second broker made the turbine safe again

Found by an independent tester of plants and gateways in the field.

**How it showed.** When the link between two brokers returned, one queued or retained `true` gave 25 s of safe.

**Cause.** A probe dates a message only from the bridge's own broker.

**Fix.** After a silence a `true` counts only once the plant has gone on, or if what it names is new. Retain flags are asked for as published. See [the design](../../design/what-a-bridge-owes.md), also for what this can't tell.

**Test.** `field_cases.true_queued_in_a_second_broker`, `true_retained_in_a_second_broker`, and `a_backlog_from_another_broker_is_no_word_and_a_living_plants_next_is`.

**Cost.** One of the plant's periods after a gap. A plant that retains each `true`, against the guide, is `unknown` 50 s after its lockout.

**A backlog in parts.** A second broker sends a window of words and waits a round trip, and that pause passed for a plant's. Now a pause shows nothing after five or more words at once: `brokers.trues_of_a_second_broker_in_parts`. That costs one more period after a backlog.

**What no bridge can tell.** Take a living plant that says an undated `true` every 4 s after a minute's cut. Take a dead one whose second broker has fifteen queued, and sends one for each round trip of 4 s. The bridge's broker gets the same bytes at the same times, and the first must become safe. Only the plant can add what tells them apart, and a `timestamp` is checked if it is there. `brokers.trues_of_a_second_broker_one_by_one` is expected to fail.

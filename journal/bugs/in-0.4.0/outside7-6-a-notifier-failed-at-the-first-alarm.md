# outside7-6: a notifier that could not deliver looked sound until the first alarm

**How it showed.** With no `ca-certificates`, the notifier started cleanly and failed at the first alarm. Nothing but its log knew of a notifier whose posts failed. An independent tester of what the code assumes of other services found it.

**Cause.** The notifier never touched the webhook between alarms, and told its node nothing.

**Fix.** The package depends on `ca-certificates`, and the notifier does not start without authorities. It checks the way to the webhook every five minutes, `--test` sends a page, and the node tells of a notifier that fails or is gone. See [the design](../../design/the-notifier-delivers-or-says-so.md).

**Test.** In `page_delivery`: `notifier_does_not_start_on_a_machine_with_no_authorities`, `node_tells_of_a_notifier_whose_webhook_is_down_before_any_alarm_and_of_one_that_is_gone` and `notifier_whose_page_is_refused_is_a_concern_at_another_node`.

**Cost.** A password that is withdrawn between alarms still shows only at the next post or test.

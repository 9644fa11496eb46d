# connectors-7: some alerts in Alertmanager fired for a year

**How it showed.** An alert stayed after a mass bar had gained a turbine, after a notifier had started before its node, and after the notifier's machine had lost its disk. An independent tester of paging found it.

**Cause.** Only a post with the very same labels ends an alert, and the notifier kept no record of the labels that it had used.

**Fix.** A mass bar has no label `turbine`. `sighted` also ends the alert that names no node. Once its node is sure, the notifier reads Alertmanager's alerts and ends those of its node and fleet that stand for no alarm. Alerts have a `startsAt`.

**Test.** In `alertmanager_alerts`: `acknowledgement_ends_the_alert_of_a_mass_bar_whose_first_turbine_has_changed`, `notifier_that_starts_before_its_node_pages_that_it_is_blind_until_the_node_is_back` and `alerts_end_though_their_alarm_ended_while_the_notifiers_machine_was_replaced`.

**Cost.** Notifiers that have never heard their nodes share one blind alert. If one ends it, the other's next repeat fires it again.

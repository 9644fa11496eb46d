# connectors-6: through Alertmanager, a second NOT isolated paged ten minutes late

**How it showed.** With the guide's route, a report that came ten seconds after the first had ended paged after 579 s. The project's own case had a route of its own, which hid that. An independent tester of paging found it.

**Cause.** Every page of an alarm had the same labels, and the guide left `group_interval` at five minutes.

**Fix.** Each page has its own label `page`, and its post ends the former pages. The guide sets `group_interval: 1s`, and the cases now read their route from the guide.

**Test.** `alertmanager_alerts.second_not_isolated_and_a_further_person_each_page_at_once`.

**Cost.** A route that was copied from the earlier guide must be changed. Until then, such a page comes up to five minutes late. Only a new value of the label `id` would get past that route, and people acknowledge by that label.

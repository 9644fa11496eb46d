# outside7-2: a notifier on an unset clock paged nobody

**How it showed.** In 1970, Alertmanager took each alert for resolved, and an HTTPS webhook's certificate was too new. An independent tester of what the code assumes of other services found it.

**Cause.** An alert's end was the notifier's clock plus a year, and the webhook had the HTTP library's verifier.

**Fix.** An alert's end is one of two fixed dates. The webhook has the verifier of `trust.rs`.

**Test.** `alertmanager_alerts.notifier_whose_clock_is_unset_fires_and_ends_alerts`, its twin with a fast clock, and `page_delivery.https_webhook_is_paged_through_a_proxy_by_a_notifier_whose_clock_is_unset`.

**Cost.** None.

# outside7-5: HTTPS_PROXY captured a plain HTTP webhook

**How it showed.** Every post for Alertmanager went to the proxy, which refused it. An independent tester of what the code assumes of other services found it.

**Cause.** The HTTP library takes the first proxy variable that is set, whatever the URL's scheme.

**Fix.** The notifier chooses the variable by the scheme, and logs the proxy as it starts.

**Test.** `page_delivery.each_webhook_goes_through_the_proxy_for_its_own_scheme`.

**Cost.** None.

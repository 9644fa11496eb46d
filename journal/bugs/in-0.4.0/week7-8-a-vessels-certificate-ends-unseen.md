# week7-8: nobody ashore was warned of the end of a vessel's certificate

**How it showed.** `doctor` aboard said to renew the certificate, and the fleet's health had no concern. An independent tester of a week's work from the manual found it.

**Cause.** A report had no field for the certificate, or for a second machine with the node's key.

**Fix.** A report has both, and each is a concern.

**Test.** `fleet_health.vessels_certificate_that_ends_in_two_days_is_a_concern_ashore`.

**Cost.** None.

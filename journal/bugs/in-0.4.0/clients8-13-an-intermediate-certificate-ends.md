# clients8-13: nothing warned of the end of an intermediate certificate

**How it showed.** `doctor` said that the API's certificate held for two weeks or more, two days before its intermediate ended and shut out every client. An independent tester of the clients found it.

**Cause.** Only the first certificate of the file was read.

**Fix.** `doctor` and the metric take the dates on which all of the file's certificates hold.

**Test.** `certificate_trust.doctor_warns_of_an_intermediate_certificate_that_ends_in_two_days`.

**Cost.** An expired certificate that no client needs, left in the file, is also reported.

# trust-1: a certificate that was just trusted is refused for good

**Found by** CI, once, at a load of about 400.

**How it showed.** `field.opcua_clock_that_began_in_1601` trusted its server's certificate, and the bridge had given no word or no reading 90 s later. Its log was not kept, so the cause below fits that run and is not proved of it. The case now prints the bridge's last complaint.

**Cause.** A source has one session for its readings and one for its word, and both check its certificate as the bridge starts. The library looks in `rejected/`, then in `trusted/`, and then writes to `rejected/`. If the first session's file is moved between the second's look and its write, the certificate is in both folders, and `rejected/` wins. The clock has no part in it.

**Fix.** One check at a time, in `Identity::check_trust`. To let `trusted/` win would have undone a person's copy to `rejected/`.

**Test.** `a_certificate_that_is_moved_while_other_sessions_check_it_is_trusted`, which fails within a second without the lock.

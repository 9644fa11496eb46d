# a39: the OPC UA bridge's RSA leaked timing

**How it showed.** By an advisory, RUSTSEC-2023-0071, which the review of d77cf73 listed. A patient caller might learn to act as the bridge, and tell SCADA that a turbine is free.

**Cause.** `async-opcua-crypto` decrypts with `rsa` 0.9, which is not constant-time, before it knows whether it trusts the caller. At 0.19, its latest release, it has no other back end.

**Fix.** `rsa` 0.10 has constant-time arithmetic and blinds by default, but another interface. `crates/rsa` stands in for 0.9, by a `[patch]`, and passes each of the library's calls
on to 0.10. It does no cryptography itself, and refuses to decrypt PKCS#1 v1.5 at all. A gate before the server's port was ruled out, since the bridge's sessions with turbines use the same key.

**Tests.** `the_opc_ua_server_has_no_rsa_that_leaks_timing` looks at what is built in. It measures nothing: that 0.10 does not leak is its authors' claim.
The tests against Python's `asyncua` use Basic256Sha256, and `every_policy_signs_and_seals_as_openssl_does` checks all three policies against OpenSSL.

**Cost.** A crate of some 250 lines, until the library moves to 0.10.

# a39: the OPC UA server's RSA leaks timing (open)

**How it showed.** By an advisory, RUSTSEC-2023-0071. A patient caller may learn to act as the bridge, and tell SCADA that a turbine is free.

**Cause.** `async-opcua-crypto` decrypts with the `rsa` crate, which is not constant-time.

**Fix.** None. At 0.19 that library has no other back end to choose. Only the plant's network keeps callers away.

**Test.** `the_opc_ua_server_has_no_rsa_that_leaks_timing`, which is expected to fail. It looks for the crate, and measures nothing.

# outside-11: a SCADA client that sent its issuer's certificate could never be trusted

**How it showed.** asyncua connected with its chain and got `BadCertificateInvalid`. No file came to `pki/rejected`, and nothing was logged.

**Cause.** The OPC UA library parses exactly one certificate, in the header that opens a channel and in `CreateSession`. The bridge cut chains short only for the servers that it reads.

**Fix.** The library's server has no hook before it parses, and a patched copy of its 2,700 lines of cryptography would have to be kept up. So the server listens on loopback behind `relay.rs`, which rewrites those two messages for a client with a chain. All other frames pass unchanged.

**Test.** `opcua_certificates.scada_that_sends_its_issuers_certificate_can_be_trusted`, with renewals of the channel, and again with a key of 4,096 bits.

**Cost.** One more port on loopback, and two more sockets for each client. A `CreateSession` of several chunks, which takes a chain of over 8 kB, is not rewritten.

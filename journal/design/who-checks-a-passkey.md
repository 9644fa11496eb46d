# Who checks a passkey

The ledger first checked a passkey's origin, flags and signed bytes with forty lines of our own, over `p256` (198eb59). A lock comes
off on that verdict, so it should rest on code that many have read. But the check runs inside the ledger. It may read no clock and draw
no challenge, and every node of every release must reach the same verdict.

| | Why not, or why |
|---|---|
| Our own lines | Small, and read by nobody else. Set against a library they had two flaws: `"crossOrigin":true` passed unless it came straight after the origin, and `https://fleet.example:1@evil.example` passed as ours. No browser writes either. |
| `webauthn_rp` 0.3 | Permissive and careful, but it compares each ceremony with the machine's clock, and would bring a second `p256`. |
| `passkey-types` 0.6 | Types for clients and authenticators. We would still have made each check ourselves. |
| `passkey-rp` 0.1 | The right shape, but a first release, which needs a later Rust than ours. |
| `webauthn-rs` | It draws its own challenge. |
| **`webauthn-rs-core` 0.6.3**, which is under that | The most used. Checking an assertion reads no clock, and it takes a saved ceremony, into which we put our challenge. |

We built the first and the last, each in a stripped release program that does nothing else, on a busy machine:

| | Crates | CPU to build | Program | One check, median of 2,000, in two runs |
|---|---|---|---|---|
| Our own | 40 | 49 s | 0.48 MB | 501 and 386 µs |
| The library | 152 | 278 s | 1.54 MB | 396 and 392 µs |

The curve is nearly all of either. We had feared 130 new crates, but the node had many of them, and `Cargo.lock` grew by 45. Four are under the
MPL 2.0. They are unmodified, the package says where their source is, and the test of licences names each. The bytes on the wire did not change.

**What is still ours.** Reading the library showed three things.

- It refuses a page in another's frame only at registration. We ask that of its parsed client data.
- It reads the origin as a URL, by Unicode's tables, which grow. A key's owner could sign an origin that an old node refuses and a new one
  takes, and so split the ledger. We take only an origin that is spelt as a browser spells it, with no international label but the domain's own.
- It wants to know whether the key could be backed up when it was registered. We keep no such thing, and tell it what the assertion says.

It is pinned to one version, since its interface may change in any. `ledger/src/passkey/tests.rs` pins some 300 verdicts, odd JSON among them, so that an upgrade of it or of
`serde_json` that moves one is seen. Nothing parses an attestation: the browser hands over the public key, which proves itself by signing its enrolment.

# a3: a passkey signs blind

**How it shows.** A captured node serves a console that shows "Put the lock of ada on T043", and hands the phone the challenge of
her lock-off from T042. One touch takes the lock off. Three sentences said that no captured node could. The review of d77cf73 listed it as known.

**Why no rule can close it while a node serves the page.** Take two runs. In one, Ada asks an honest node for her lock-off. In the other, a captured node makes the
same draft, and shows her something else. Her phone is called with the same arguments, shows the same prompt and signs the same bytes, and
the fleet is sent the same proposal. A ledger that grants the first grants the second. So the difference must be made on the phone, by
something that shows the request and that the node does not supply. Up to a third of the nodes may be captured, so no node can be that:

| Considered | Why it fails |
|---|---|
| The authenticator or the browser shows the words | WebAuthn's extension for that was never deployed, and its revival was closed for want of any browser's interest (w3c/webauthn, 2020 and 2352). Secure Payment Confirmation is for payments only. |
| A page that the phone keeps, as it does the checker | Whoever has a certificate for its origin can replace its worker, and a node has one for its own. |
| The request spelt out in the page's host name | The browser signs the origin, so the ledger could insist on it. But the prompt shows only the domain, and the page can still say otherwise than its address bar, or hide that. It narrows the gap. |
| No passkey for what frees | That ends lock-offs from a phone, which is what passkeys are for. |
| A touch at each of two nodes, as for an enrolment | Two captured nodes do it again, and up to a third may be. A technician at sea often reaches one. |
| A second passkey for what frees, under a name that says so | The phone's prompt would tell a lock-off from a lock-on, to someone who reads it. It would not tell one turbine, or one override, from another. It narrows the gap and was not built. |

What closes it is a signer that is installed and not served, which works the words out from the request. The command with a key file is one.
An app for phones would be another.

**So would a page that no node serves.** This entry once ruled that out, on two grounds that do not hold. A vessel need not reach its origin, since a phone that has loaded it once ashore keeps it, as it does the checker.
And though any page under the domain can ask for the passkey, the browser signs the page's origin, so the ledger could take only that one. A fix is therefore possible. It needs a host outside the fleet, whose certificate
no node has, and which every phone must trust: whoever captures that one host can misuse every touch in the fleet. It also needs a second implementation of each request's encoding and words, a field in the register and a new rule,
and a phone that has dropped the page can't sign at sea. That is a new program and a central party, which Tidewatch is built to do without, and it has not been built.

**What was done.** The gap stays, and the sentences in `docs/locks.md`, `docs/promises.md` and `docs/threat-model.md` now say what holds: a
captured node needs a touch at its own console, and gets one request for each. `docs/membership.md` said that the stewards can take no
person's lock off. They can give that person a key which they hold, and it now says so.

**Test.** `a_false_console_gets_no_other_request_signed_than_it_shows` plays it in Chromium, and is marked as expected to fail.

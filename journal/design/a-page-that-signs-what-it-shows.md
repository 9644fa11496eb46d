# A page that signs what it shows

**The problem.** A passkey signs whatever its page gives it, and shows nothing. The console comes from a node, so one captured node and
one touch could take a person's lock off. A test in Chromium did just that: it showed "Put the lock of ada on T043", and had her lock on
T042 signed off. An earlier entry declined the cure as a central party. But a static page that is kept on the phone takes no part in agreement.

So the register pins an origin that no node holds, and passkeys are made for that. The question was how such a page can know what a challenge means.

## Options

| | The page must | Verdict |
|---|---|---|
| Work out the challenge and the words, in JavaScript | Encode every kind of request in postcard, hash it with BLAKE3, and word it | Not built. It is a second copy of the decisions' binary forms and of all their words, and every phone's cached copy is outdated by each new kind. |
| The same Rust, as WebAssembly | Load a module of the ledger | Not built. The ledger pulls in `blst` and `webauthn-rs`, so its types would need a crate of their own, and the build a second target. It too is outdated by each new kind. |
| **Hash the words into the challenge** | Show the lines that it is given, and hash them | Chosen. |

The challenge is SHA-256 of the draft's id and of each line's own SHA-256. The ledger works the lines out again from the request. A node
that gives the page other words gets a signature that nobody takes. The page knows no kind of decision and uses no library, only the browser's SHA-256.

**What it costs.** The words are now part of the rules: to change a sentence is to change a verdict.

## Details that matter

- **A window, not a frame or a redirect.** A frame can be covered by the page around it. A redirect would lose the console's dialog, and with it what is known of an unanswered try.
- **The request is read once**, from the address. With messages, the opener could swap the words just before a touch. It can still load the
  window afresh, so no touch counts for 1.2 s after the page comes into view, by when the finger landed.
- **The answer goes to any origin.** A signature and a public key are no secrets, and the page does not know the fleet's addresses.
- **Each new passkey has a new user id.** A phone keeps one passkey for each id. With the person's name as the id, *New passkey* destroyed the
  enrolled key at once, with their lock on, and a captured console could have done so on purpose. The price is that a phone lists both until the old one is deleted, so each is named with its date.
- **A service worker keeps the page**, since a vessel may have no route to its host.

## Not tried

A real phone. The tests use Chromium's virtual authenticator, on `sign.localhost`.

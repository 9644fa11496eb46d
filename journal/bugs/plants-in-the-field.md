# Plants as they are in the field

Each was seen at da2b0bd against a real server or client, and has cases in `tests/cases/field.py`.

| Name | What went wrong | The mend |
|---|---|---|
| opcua-clock | The library renewed a channel by the server's clock. At 30 s fast, each session died after a minute. | `ignore_clock_skew`. It holds from the year 1601 to 20 years fast. |
| sparkplug-compressed | The wrapper was saved as a metric called `algorithm`. | GZIP and DEFLATE are inflated, up to 1 MiB. |
| mqtt-nan | A message that was dropped left the value before it good. | Nulls and `nan` mark it bad. So does any drop, by the bridge or by the node. |
| sparkplug-quality | Ignition's bad codes were `uncertain`. | One table of codes and names, for Sparkplug and `--map`. |
| mqtt-bom | JSON after a byte-order mark was saved as text. | One decoder, for readings and for the word of isolation. |
| opcua-long-unit, opcua-unnamed-unit | A long unit cost every value, and a null one became `[null]`. | The value is saved with no unit, by every protocol. |
| opcua-name-order | The library takes a certificate's first name for its URI. | The bridge checks the names itself. |
| opcua-limit | Requests had 100 items, whatever the server took. | A refusal halves the request, and a full subscription begins another. We don't read `OperationLimits`, which not all servers have. |
| tls-self-signed | rustls lets no server use an authority's certificate. | The broker's or the API's own is taken if it is the very one given. |
| tls-bundle | The command read only the first certificate of `TIDEWATCH_CA`. | It shares the bridge's verifier. `ureq` takes no verifier, so `client/tls.rs` gives it a connector. The cases are in `offices.py`. |

**A wrong guess.** We expected `ignore_clock_skew` to shift source times. It shifts every time but those, a variable's own
value too, so a date of service would have moved with each renewal. `opcua/src/clock.rs` turns both round.

**opcua-chain.** The library parses the server's certificate in three places, and takes no bytes after it. 0.19 is its latest release. We first thought that nothing of ours could alter the
encrypted answer to `CreateSession`. But a connector is handed each request with the channel for its decoded answer, and can stand between.

That would have passed the first case, whose server has the chain only in its endpoints. A server may also put it in the signed header of the answer that opens a channel.

| Option for that header | |
|---|---|
| Cut the chain short | The signature covers it. |
| Keep a patched copy of the library | One line would differ, and we would own the rest. |
| **Chosen:** check that one frame ourselves, by the library's primitives, and pass it on in the clear | Some 20 lines. It is checked against the trusted key. It leans on the library's taking such a frame unsealed, and `opcua_chain_in_every_answer` fails if a release stops that. |

It has been tried against `asyncua` alone.

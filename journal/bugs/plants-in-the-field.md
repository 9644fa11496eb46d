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
| tls-self-signed | rustls lets no server use an authority's certificate. | The broker's own is taken if it is the very one given. |

**A wrong guess.** We expected `ignore_clock_skew` to shift source times. It shifts every time but those, a variable's own
value too, so a date of service would have moved with each renewal. `opcua/src/clock.rs` turns both round.

**opcua-chain is open.** The library parses the server's certificate in three places, and takes no bytes after it. One is inside
the encrypted answer to `CreateSession`, which nothing of ours can alter. 0.19 is its latest release. The bridge names the remedy.

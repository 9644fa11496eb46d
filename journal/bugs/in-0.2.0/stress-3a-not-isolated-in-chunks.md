# stress-3a: a NOT isolated in chunks was refused for its share

**Found by** an independent tester of overload and access.

**How it showed.** A token at its share got 429 for 19 bytes with `Transfer-Encoding: chunked`.

**Cause.** A body of unknown length was taken for 1 MiB.

**Fix.** Up to 8 KiB of whatever may be vital is read, and it is judged by what came. See [the door](../../design/one-door-for-not-isolated.md).

**Tests.** The case `chunked_retraction_past_a_share`.

**Cost.** Nothing.

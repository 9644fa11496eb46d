# halts-7: a stolen key keeps its links through a stall (open)

It is the cost of [core-2](core-2-new-key-for-the-only-platform-that.md).

**Why it stays.** Until the certificate, the honest node and the thief hold the same key and nothing else, so no neighbour can tell them apart. The honest one may be the only way by which attestations can meet.
0.2.0 hung up sooner, and that halted fleets for good. Wherever the certificate can be had without that key, it comes in a round or two and ends the link. So hanging up early gains time only where it may be what keeps the fleet stalled.

Meanwhile the thief hears what any member does. Withholding telemetry from that link alone is possible, and was not built.

**Test.** `a_stolen_key_loses_its_links_though_its_replacement_is_never_certified`, which is expected to fail.

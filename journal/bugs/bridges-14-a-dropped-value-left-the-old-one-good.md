# bridges-14: a value that a bridge dropped left the one before it `good`

**How it showed.** A tester suspected it, and a developer showed it on real processes. A source's text grew past 4,096 bytes. The bridge counted a drop, and the node went on showing the earlier text as `good` until its age limit.

**Cause.** The OPC UA and Sparkplug bridges did nothing else with a value that no node can take. Both sources report only changes, so nothing later put it right.

**Fix.** The last value gets the quality `bad`, as for a null. A historical value does not do that.

**Tests.** The cases `opcua_text_that_has_grown_too_long_is_not_good` and `sparkplug_text_that_has_grown_too_long_is_not_good`.

**Cost.** One more update each time that a variable turns so.

# plant-7: two Sparkplug metrics shared a key

**How it showed.** An edge node had `Gearbox/Temp`, and its device `Gearbox` had `Temp`. One hid the other, and the device's birth or death marked the edge node's stale. A tester of the bridges' fixes found it.

**Cause.** A metric's name may have slashes, so a folder and a device could have one prefix.

**Fix.** A device with the name of a folder in its edge node's birth gains a `+`, which no device's name can have.

**Tests.** The cases `sparkplug_metrics_share_a_key` and `sparkplug_device_marks_its_edges_metric`.

**Cost.** Such a device's keys change.

**What is left.** A device's birth that comes before the bridge has seen its edge node's is saved under the plain name, until the rebirth that is then asked for.

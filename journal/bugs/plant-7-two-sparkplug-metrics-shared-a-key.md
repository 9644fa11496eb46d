# plant-7: two Sparkplug metrics shared a key

**How it showed.** An edge node had `Gearbox/Temp`, and its device `Gearbox` had `Temp`. One hid the other, and the device's birth or death marked the edge node's stale. A tester of the bridges' fixes found it.

**Cause.** A metric's name may have slashes, so a folder and a device could have one prefix.

**Fix.** A device with the name of a folder in its edge node's birth gains a `+`, which no device's name can have. A device's birth that comes before the bridge has seen its edge node's is dropped, and a rebirth is asked for.

**Tests.** The cases `sparkplug_metrics_share_a_key` and `sparkplug_device_marks_its_edges_metric`, and `a_device_that_is_heard_before_its_edge_node_takes_none_of_that_ones_keys`.

**Cost.** Such a device's keys change. No device is heard until its edge node's birth has been.
